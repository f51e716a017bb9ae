# Bug 315: a lone primary's saves shrank its resync's window

**What happened.** After a power cut at the main load, 2 ms apart, the resync stayed in its first pass for over 50 s. Any join under that load, with storage, would have.

**How we knew.** We had the sender print its figures each second, in `./run bench power-cut --cards 4194304 --connections 10000` on a crowded host. Nothing throttled the copy, and the link was idle.
Yet the window stood at its least, 64 KiB, and the sender sent 20 MB/s. It spent half of its time in about 130 saves a second. The pass over 1 GiB took 41 s.

**Cause.** [`ResyncWindow`](../src/protocol/checkpoint/resync_window.h) allows what the link has lately carried in a round trip and 2 ms. Only the image's thread refills the window, and it can't while it saves.
So it sent about one window in each cycle of 7 ms, and the next window was four sevenths of the last.

**Fix.** The window also covers the longest save since it was last measured. That can lengthen the link's queue by one save, for which clients wait anyway. A throttled copy gets no such allowance.

| not built | why |
|---|---|
| Leave the saves' time out of the measure | The link is busy during a save, so its rate would be overstated, threefold when saves take two thirds of the time. |
| Refill the window from another thread | The TLS streams would need a lock, which a descheduled thread could hold at a cut. |

**Test.** `ResyncWindow.FillsTheLinkThoughItsSenderIsMostlyAway` in [resync_window_test.cc](../src/protocol/checkpoint/resync_window_test.cc).
