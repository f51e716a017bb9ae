# The watchdog killed the last replica

**How it showed.** systemd killed a replica that had been paused for 60 s, or whose admin socket's file had been removed. It did so to a lone primary, and to both replicas of a pair.

**Cause.** The unit's watchdog took silence for a reason to kill, and was fed only by answers on that socket. And the package never had systemd read its unit again.

**Fix.** The unit has no `WatchdogSec`, and `abreast` turns off any that it is started with. Its own [`Watchdog`](../../src/daemon/loop/watchdog.h) ends the process only when it has itself seen the main loop stuck at 60 looks in a row, and the replica is a spare, or the record of a later epoch of the same history leaves it out. The package runs `daemon-reload`.

**Cost.** A replica whose every thread hangs, or that hangs while etcd is silent, is not restarted. The alert on a machine that doesn't answer covers it.

**Test.** [watchdog_test.cc](../../src/daemon/loop/watchdog_test.cc), [supervisor_test.cc](../../src/daemon/loop/supervisor_test.cc), and both tests of [test_package.py](../../tests/system/test_package.py).

Found by: outside testing.
