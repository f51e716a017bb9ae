# Four more connections for the image

**Problem.** With [sweeps](sweeps.md) the guests could carry local churn, but the pair still lost its backup. The guests were
70 to 74% busy, and the two image threads 83 and 88%. Local churn is 600 MB/s that nothing can shrink. At 465 MB/s the sender
already spent 29% of its core in the kernel, 19% encrypting and 10% copying. A cut waits for rounds of copying to get short, and
when the thread is that busy each round is nearly as long as the last.

**Options.**

1. *One connection* (`e70dc90`).
2. *A thread that only encrypts and sends.* By those figures it would be 70% busy itself. Not built.
3. *TLS in the kernel.* These kernels don't have it, and an operator's may not.
4. *A connection for each of the four hands* that already share the comparing (`4bffe3d`). No new threads, and a hand encrypts
   what is still in its own cache. A message on the bulk connection says which lanes hold the rest of a delta, so there is still
   one order. Small deltas, which is all of them at the main load, never touch a lane.

| local churn at the main load, one run each on a busy Xeon | protected | p50 ms | p99 ms | MB/s |
|---|---|---|---|---|
| 1 | 81% of the time | 90 | 296 | 480 |
| 4 | throughout | 10 | 81 | 601 |

Chosen: 4. On a quiet machine three runs then gave a p99 of 4.8 to 22 ms. The price is seven handshakes for a link instead of three.

**Also tried.** These machines default to BBR, whose pacing I suspected. With CUBIC on the link, one run was no better (p99 155 ms
against 81), and periodic mode's p99 hardly moved (8.3 against 9.5). The link keeps the machine's default.
