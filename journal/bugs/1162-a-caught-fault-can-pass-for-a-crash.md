# Bug 1162: in periodic mode, a caught fault can pass for a crash

**Open.** Found by: a run of all the cases of outside testing on `62f094dc`, fourteen at a time.

**How it shows.** In periodic mode, with a spare, a request reads an unreadable page, jumps out of its handler with `siglongjmp`, and answers. On crowded cores the pair failed over two or three times, the log said that the request had "crashed the server twice", and its connection was reset. No other client was harmed, but they waited for up to 10 s.

| | requests | reset |
|---|---|---|
| Periodic mode, eight labs on three cores | 16 | 11 |
| Lockstep, the default, six labs on two | 8 | 0 |
| `94e9f9b8` in periodic mode, likewise | 6 | 0, after one failover each |
| Periodic mode, three labs on six cores | 1 | 0 |

So it came with one of the fixes since `94e9f9b8`. Which one is not traced.

**Cause, by reading.** The runtime can't see a jump out of a handler, so for a second it reports that the server is handling a fault. `Primary::foresee_crash` then tells its partner what to conclude if the primary is lost: that this input crashed it.
No checkpoint is taken meanwhile. On crowded cores the backup takes that wait for a stuck guest, and inherits the verdict. The second such takeover convicts the client.

**No fix was tried, and it has no test.** A conviction should need a server that has really ended. The foreseen verdict could be dropped when the old primary's guest is known to be alive.
