# Bug 102: many downloads at full speed part a healthy pair

Found by: a tester of this round.

**How it shows.** With no fault, 100 downloads at about 400 MB/s in all changed the epoch within 6 s: in 6 of 7 runs at `adefc5d`, and 3 of 7 at `6b8b72c`. The host was busy.
No connection broke, and no stall passed 0.5 s. But the state then has one copy until the other machine has rejoined.

**Cause.** Not found. The logs say that the main loop ran for up to 185 ms in one round, so its heartbeats were late. The work of a round is probably bounded in messages, and not in bytes.

**Open.** No fix has been tried.

**Test.** `ManyDownloads` in [test_overload.py](../tests/system/test_overload.py), which is expected to fail. It is modelled on the tester's script, but did not show the bug in its one run so far.
