# Bug 162: timers that never passed a second filled a thin line with repeats

Found by: outside testing.

**How it showed.** Thirty tills on one line of 128 kbit/s each fetched 20,000 bytes. Each connection repeated a segment every second, which is more than the line carries, so it filled with copies. At a round trip of 1.2 s every window timed out.

**Cause.** The timer was capped at 1 s for P3's sake, and any round trip of over 1 s was thrown away as an outage.

P3 never needed the cap. A failure of the pair ends with a batch that sends everything again and forgets the backoff. And the first three repeats, which are all that fit in 2 s, come when Linux's do.

**Fix.** [The guest measures round trips itself](../../src/guest/tcp/round_trip.h), and backs off to 2 minutes.

| what was timed | what it counts for |
|---|---|
| A segment that was sent once | A measure, of up to 40 s. |
| One that was repeated, or whose ACK waited in the pair | An upper bound. Up to 1 s it is taken as before. Beyond that the backoff stays until there is a measure (Karn's rule). |
| A handshake with repeats | Taken up to 3 s, until the first measure. Without it the first window on a long path always timed out. |
| Any other that met a failure of the pair | Nothing. |

lwIP would also time a repeat, and take the first copy's ACK for a very short round trip. That is now stopped.

**What plain backoff lost.** A client machine with 3,000 connections was silent for 13 s. Once it was back, only 324 were served within 2 s, where all had been. So a backed-off timer now looks twice a second whether
its address has acknowledged something after 2 s of acknowledging nothing. That tells an outage from a queue, since a full line goes on delivering. Addresses share 1,024 places, so a busy one can hide another's return, which then takes as long as with Linux.

**A second cause showed only in a lab.** With the timer mended, the download at 1.2 s still took 23.6 s and 785,000 bytes. The SYN-ACK's first repeat, after 200 ms, began [the search for a client that hears the backup](../some-client-must-hear-the-backup.md).
The client's ACK came during the detour, and passed for its success. Each change of way then sent the whole window again, and made the timer short. So a SYN-ACK's repeat now begins that search only when the client has repeated its SYN.
A real loss can still begin it, if such a client is the only one.

Probes of a shut window and SYNs keep the old cap. They are tiny, and a lost update of the window would otherwise cost minutes.

**Measured,** once each, in a lab on a busy machine.

| | bare Linux | now |
|---|---|---|
| The thirty tills: seconds until all had their answer | 53 | 50 |
| Bytes that the line carried, for 600,000 | 661,338 | 790,960 |
| 400,000 bytes at a round trip of 1.2 s: seconds | 7.4 | 8.4 |
| Bytes received | 411,768 | 420,196 |

Before, the download took 34.9 s and 902,822 bytes, and the pair called its backup unheard.

**Left.** The guest doesn't act on a client's SACK blocks, so a timeout still repeats some bytes that had arrived. At most 256 KiB are in flight, so a download of many megabytes at such a round trip is slower than Linux's. [Both were mended later](../bulk-transfers-on-long-paths.md).

**Test.** `Lines` in [test_middleboxes.py](../../tests/system/test_middleboxes.py), and `ThinLine` and the tests beside it in [real_clients_test.cc](../../tests/guest/real_clients_test.cc).
