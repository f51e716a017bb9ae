# Bug 900: a failover lifted the bar

Found by: outside testing.

**How it showed.** An address that had crashed the server three times was served again after a failover. If the convictions fell on two machines, it was never barred.

**Cause.** Only the process that convicted kept the count.

**Fix.** [Offenders](../../src/protocol/durable/offenders.h) keeps the convictions themselves. Partners exchange them at a join, and the primary sends each new one. Counts could not be merged: their sum has a crash twice, and the greater of two misses one.
The message is of a kind that an older release passes over. Nothing is on disk, so a power cut of all machines still gives an address three more tries.

**Tests.** `test_an_addresss_crashes_and_its_bar_follow_the_service_and_spare_its_open_connections` in [test_crashes.py](../../tests/system/test_crashes.py), and [offenders_test.cc](../../src/protocol/durable/offenders_test.cc).
