# Bug 315: a lone primary's saves shrank its resync's window

**What happened.** After a power cut at the main load, 2 ms apart, the resync stayed in its first pass for over 50 s. Any join under that load, with storage, would have.

**How we knew.** We had the sender print its figures each second, in `./run bench power-cut --cards 4194304 --connections 10000` on a crowded host. Nothing throttled the copy, and the link was idle.
Yet the window stood at its least, 64 KiB, and the sender sent 20 MB/s. It spent half of its time in about 130 saves a second. The pass over 1 GiB took 41 s.

**Cause.** [`ResyncWindow`](../../src/protocol/checkpoint/resync_window.h) allows what the link has lately carried in a round trip and 2 ms. Only the image's thread refills the window, and it can't while it saves.
So it sent about one window in each cycle of 7 ms, and the next window was four sevenths of the last.

**Fix.** The window also covers the longest save since it was last measured. That can lengthen the link's queue by one save, for which clients wait anyway. A throttled copy gets no such allowance.

| not built | why |
|---|---|
| Leave the saves' time out of the measure | The link is busy during a save, so its rate would be overstated, threefold when saves take two thirds of the time. |
| Refill the window from another thread | The TLS streams would need a lock, which a descheduled thread could hold at a cut. |

**That was not enough at full size.** In one calm run the pass went at 441 MB/s until the clients came back with their backlog. Then each save took 80 ms, the pass fell to between 33 and 108 MB/s, and it was half done after 14 s. Three changes followed:

- A save's changes leave while it goes on. We think that the joiner had been applying them in the very rest that was meant for the pass.
- A long save's words go straight into the log.
- While one machine loads the service, the others read their own disks into their shadows. Most pages then cross as hashes. The joiner's disk still wrote a whole base.

With those, one run at full size loaded in 11.8 s, and its resync took 20 s. Its processors waited 122 s for the host, and a calm one had loaded in 6.1 s. The link now carried 10 MB/s, and the sender mostly waited for the joiner's answers to its hashes.
**That misses the 30 s for protection.** The run was ended before the joiner's disk counted.

**So the joiner's log now goes on from the checkpoint that it has read,** and it writes no base. In three calm runs of `./run bench power-cut --seconds 3` the service answered after 12.5, 10.5 and 11.2 s, and was protected after 17.9, 12.1 and 13.2.
There is no calm run without this change, so its own gain is not known. The load took 7.3 to 9.2 s, where it had taken 6.1: a lab's two machines now read one disk at once.
The first join of those labs, which begins while the server fills its memory, took 22 to 30 s.

**Test.** `ResyncWindow.FillsTheLinkThoughItsSenderIsMostlyAway` in [resync_window_test.cc](../../src/protocol/checkpoint/resync_window_test.cc).
