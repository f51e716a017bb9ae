# Bug 136: a stutter of both machines stalls the main load for seconds

Found by: a tester of this round.

**How it shows.** At 60,000 requests/s, both machines stand still together for 60 ms in every 80, for 5 s. Clients waited 4.6 and 4.9 s in two runs, and in the second the backup was dropped. Nothing was lost or wrong.
A lone server with the same stutter stalled for 0.18 s, in one run at `2eee30f`.

**Cause.** Not diagnosed. Probably a quarter of the time is enough for a lone server and not for a pair. The controller counts by the awake clock, so it is slow to give up a backup that is no worse than its primary.

**Open.** No fix has been tried. It is no single failure, so P3 doesn't cover it.

With 10% loss on both machines' cards, clients waited 3.3 s in one run, and 19 s in one that followed that stutter. There a lone server stalls too, for 5.1 s, since clients' own timers back off.

**Test.** `BothStutter` in [test_sick_machines.py](../tests/system/test_sick_machines.py) is expected to fail.
