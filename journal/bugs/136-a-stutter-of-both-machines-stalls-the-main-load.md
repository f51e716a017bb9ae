# Bug 136: a stutter of both machines stalls the main load for seconds

Found by: a tester of this round.

**How it shows.** At 60,000 requests/s, both machines stand still together for 60 ms in every 80, for 5 s. Clients waited 4.6 and 4.9 s in two runs, and in the second the backup was dropped. Nothing was lost or wrong.
A lone server with the same stutter stalled for 0.18 s, in one run at `2eee30f`.

**Cause.** Not diagnosed. Probably a quarter of the time is enough for a lone server and not for a pair. The controller counts by the awake clock, so it is slow to give up a backup that is no worse than its primary.

**Open.** No fix has been tried. It is no single failure, so P3 doesn't cover it.

With 10% loss on both machines' cards, clients waited 3.3 s in one run, and 19 s in one that followed that stutter. There a lone server stalls too, for 5.1 s, since clients' own timers back off.

**Test.** `BothStutter` in [test_sick_machines.py](../../tests/system/test_sick_machines.py) is expected to fail.

**Later.** A quarter of the time for 60,000 requests a second is 240,000 while it runs. On a calm host a pair's p99 is already 19 ms at 225,000, so the test probably asks for more than the pair's limit.

**Starved of cores.** [The last check before 0.2.0](../an-independent-check-before-0.2.0.md#the-last-check) saw three stalls while ten labs or more shared 16 cores. In periodic mode the backup rightly took over from a crawling primary.
That machine rejoined, still crawling, and took the service back, since the starved successor seemed the slower. Clients waited for 12.6 s, against 0.8 s in two runs with room.
With a guest of four cores, single faults cost 2.1 and 3.2 s. These are filed here because both machines lacked time. No test repeats them.
