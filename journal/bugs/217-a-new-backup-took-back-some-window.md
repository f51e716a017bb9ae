# Bug 217: a new backup took back two bytes of window

Found by: the simulator, in 1 of about 25,000 fresh seeds.

**How it shows.** In periodic mode, after overlapping faults, a machine had released a segment with ACK 4835 and a window of 400. The first segment from the next pair's backup had ACK 4849 and a window of 384, so its offer ended two bytes earlier.
Its guest had received 4851 bytes, with that window. No byte was lost or wrong.

It has also shown once in a lab, in [`power-compacting`](../auditing-power-cuts.md#all-seven-on-a-crowded-host), while a slow disk held output for about a second.

**Cause.** The segment was a question to the client, whose ACK is two bytes old on purpose, but whose window was not. Mostly the client has had the true ACK already, and ignores the question's window. Here that ACK had never left.

**Open.** Making a question's window two bytes larger was tried, and taken back. The simulator then failed P1 in about one run of nine, probably because it takes an ACK from before the stream's start for the first byte's. The audit adds two bytes to a question's ACK as well. Both must learn of that window first.

**Test.** `ANewBackupTakesNoOfferOfWindowBack` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
