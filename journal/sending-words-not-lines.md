# Sending words, not lines

**Problem.** At the main load the primary sent 710 Mbit/s, on machines that could send 1,400 to 2,200 at best, and whose
network costs them processor time for every byte. About 480 of it was deltas. A request changes a balance, a counter and a
few of TCP's sequence numbers, and each took its whole 64-byte line along.

**Choice.** Pages are still compared and restored by lines, which is what is fast. But a changed line travels as a mask of
16 bits and the 4-byte words that differ from the shadow. A first copy is packed in the same way against zeros. A line that
has changed all over costs 3% more than before. A compressor was not tried: it would not know the old bytes, which are what
makes this small.

| main load, separate machines | lines | words |
|---|---|---|
| all that the primary sends, Mbit/s | 700 to 720 | 380 to 410 |
| of which to clients | 100 | 100 |

Its effect on p99 could not be told from the machines' own noise. The first copy of 4 GiB took 5 to 6 s either way, so
that was not limited by the link.
