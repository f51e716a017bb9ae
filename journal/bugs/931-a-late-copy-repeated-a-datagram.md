# Bug 931: a late copy repeated a datagram

Found by: outside testing, of [the fix of bug 676](676-a-switchover-repeated-datagrams.md).

**How it showed.** With `both_hear`, and a queue of about 70 ms before the backup's port, three switchovers gave the server over 200 datagrams twice.

**Cause.** That fix went by when a datagram reached this machine. A copy that was delayed for longer than the switchover's pause seemed new.

| option | |
|---|---|
| Take no datagram for a while after a promotion. | It loses all of that while's, and a longer queue still beats it. |
| Take none until a probe has come back through the same queue. | The gateway's answer to the old primary's probe looks the same. |
| **Count, for each datagram's bytes, how many more were streamed than heard.** | Chosen. A count can tell a copy from a datagram that was sent twice, which a set could not. |

**Fix.** [`DatagramCopies`](../../src/protocol/health/datagram_copies.h). A new primary drops a datagram whose copy it still awaits.

**Cost.** If the backup lost its copy of a datagram just before its promotion, one equal datagram is lost afterwards. A copy is awaited for at least 5 s, or until half a million others are.

**Test.** `test_nor_one_whose_copy_reaches_the_backup_after_the_switchover` in [test_datagrams.py](../../tests/system/test_datagrams.py).
