# Bug 217: a new backup took back two bytes of window

Found by: the simulator, in 1 of about 25,000 fresh seeds.

**How it shows.** In periodic mode, after overlapping faults, a machine had released a segment with ACK 4835 and a window of 400. The first segment from the next pair's backup had ACK 4849 and a window of 384, so its offer ended two bytes earlier.
Its guest had received 4851 bytes, with that window. No byte was lost or wrong.

**Cause.** Not traced further. The segment has a keepalive's number, and seems to join an older ACK to a newer window.

**Test.** `ANewBackupTakesNoOfferOfWindowBack` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
