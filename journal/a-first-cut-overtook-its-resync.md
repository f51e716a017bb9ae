# A joiner's first cut overtook its own resync

**How it showed.** Outside testing kills a primary's link beside a cold spare, on links of 20 Mbit/s. Nothing was lost, but in 6 of 10 runs of four labs each a client waited, mostly for 10 s: as long as the image of 24 MB takes to cross.
The keeper was at work, and had synced a commit.

**Wrong guesses.** That the survivor had no anchor, and sent its keeper the whole image: the tail had 16 kB. That the image's thread was blocked in a write: it was idle. What gave it away was that the primary's own disk got no commits either, and was not late.
Only a joiner's first cut ends those.

**Cause,** by reading. A resync first offers pages by their hashes, up to 32 MiB before any answer. So a small image's pass was over at once, the link looked idle, and the cut came before the joiner had asked for the pages that it missed. From that cut on, output is the joiner's to release.
A handshake prevents this, but it was skipped between neighbours, whose round trip is under 0.1 ms. A short link need not be a fast one. Whether a run took its link for short was chance.

**Fix.** Every first cut waits for that handshake, which costs a neighbour one round trip. `Neighbours` in `image_sender_test.cc` shows it.
