# From epoch 2^23 on, no connection was accepted

**How it showed.** With the record's epoch put forward, which stands for some weeks of a pair that flaps, every SYN went unanswered while the status said `serving`.

**Cause.** A connection's name was the epoch shifted by 40 bits, plus a count, and bit 63 of a name means that the guest dialled it.

**Fix.** A name is now the service's clock, in nanoseconds, or one more than the last name if that is higher. Letting the epoch wrap would have used names twice, and a name chooses the connection's sequence numbers and its stream of entropy.

**Cost.** A SYN takes a few more bytes on the link.

**Test.** `NodeTest.FailoversUseUpNamesOfConnectionsNoFasterThanTheClockRunsAndRepeatNone`.

Found by: outside testing.
