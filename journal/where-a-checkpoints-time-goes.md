# Where a checkpoint's time goes at the main load

**Problem.** Without storage, the main load's p99 should be at most 1.5 times `solo`'s, which is 0.18 ms. [It is 0.32](the-main-loops-costs.md#senders-follow-the-load), and the median is 0.09.
There are about 55 checkpoints a second, and each takes 0.22 ms from its cut to its confirmation. So over 1% of requests meet one, which is enough to set p99.

**Method.** A build noted the time of each step in a file that both machines shared. The lab had 60,000 requests/s, 5,000 connections and 262,144 cards.
It was one run of 326 checkpoints on crowded cores, so the table has the lower quartile of each step, in µs after the cut. Medians were up to three times as late.

| step | primary | backup |
|---|---|---|
| The guest has parked | 20 | 42 |
| Its writes have been compared with the shadow | 63 | 80 |
| The whole checkpoint has arrived | | 118 |
| It has been installed | | 156 |
| The guest is resumed | 71 | 162 |
| It has finished its next batch | 93 | 190 |
| It has caught up | | 217 |

**What that shows.**

- No answer to a later request leaves until the twin runs again. The longest step, from the primary's capture to its arrival, takes a quarter of that time.
- Each hand-over between the main loop and the image's thread takes 4 to 14 µs. I had expected them to be most of it.
- Threads spin for 200 µs before they sleep, which is about as long as a checkpoint takes. So the parked twin and the senders may fall asleep just before they are needed.

**A wrong guess about the median.** Neither TLS nor the codecs stand out in a profile at this rate. The primary's loop spends 44% of its time in the kernel's writes to the link, and half of that is the lab's network, which runs on the writer's core.

**Built, and not taken.** A parked guest, and a sender whose frames have come steadily, spin four times as long.

## Faster checkpoints would not meet the bar

These are runs of 5 s at `b5e030a4`, on 32 calm EPYC cores: `./run bench main --cards 2097152 --storage none`. The host stole at most 0.08 s.

| | p50, ms | p99, ms | from a cut to its confirmation, ms |
|---|---|---|---|
| as it is, two runs | 0.095, 0.136 | 0.49, 0.35 | 0.32, 0.22 |
| spinning longer, two runs | 0.127, 0.083 | 0.56, 0.38 | 0.25, 0.32 |
| **with no checkpoint at all** (`--hw-share 0`), one run | 0.116 | **0.29** | |
| `solo`, one run | 0.038 | 0.143 | |

**So the guess that this entry began with was wrong.** Without a single checkpoint, p99 is still twice `solo`'s, and the bar is 1.5 times. Spinning longer gains nothing that two runs can show.

What is left is each request's own way. The primary's loop is 91% busy at this rate, against 36% in `solo`, since it writes to the link for nearly every input and every output. So a packet usually finds it in the middle of a write.
A thread for those writes would end that wait, but it needs one more core, and the bar allows none. It was not built.
