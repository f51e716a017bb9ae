# More sending threads, but only when two fall behind

> **Partly superseded.** The number of threads in use now [follows the load](the-main-loops-costs.md#senders-follow-the-load) on small machines too.

**Problem.** On a veth, a send runs the client's whole receive path. Two sending threads were full at 150,000 requests/s on 100,000 connections, even in `solo`.

**Options.** More threads with a fixed share of the flows would each spin, or be woken for single frames, at any load. Instead there are up to six, one for each four cores, and the extra ones sleep until a usual one has 32 frames waiting.
A group of flows changes its thread only when all its frames have left, as in Linux's receive flow steering, so each connection's frames stay in order. A machine of under 12 cores has two threads, as before.

With eight threads and a limit of 16, `solo` on 100,000 connections had a p99 of 0.34 ms at 150,000 requests/s, 0.73 at 250,000 and 4.1 at 300,000, in one rising load. With a backup at 120,000, switching the overflow on and off
within one run moved p50 from 0.24–0.46 ms to 0.17–0.25, and p99 not at all. Eight threads took nearly five cores at 130,000, so both numbers were made more modest.

**The headroom is then the guest's to miss.** With its writes tracked, it is idle for only a ninth of the time at 120,000 requests/s. Faults and protecting take 38% of it, and most of the rest is cache misses.
I suspected the image's thread, which takes lines from the guest's cache whenever it compares a page. These were tried at 120,000, by switches within one run, in four samples of a second each:

| | p99 ms | guest busy, apart from protecting in idle moments |
|---|---|---|
| as it is | 1.8, 1.4, 1.5, 1.0 | 63% |
| connections' pages compared only every 10 ms, and before a cut | 4.3, 1.7, 1.8, 2.1 | 70% |
| all pages compared every 2 ms, not every 0.4 | 5.9, 5.4, 5.2, 5.6 | 71% |
| hot pages not protected before a cut | 1.2, 1.1, 1.2, 1.2 | 61% |

So that guess was wrong. The last row is within the noise, and the main load was not tried with it, so nothing was changed. Huge pages for the daemon's heap did not carry 150,000 either, in one run.
