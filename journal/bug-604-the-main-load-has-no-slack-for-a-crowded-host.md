# Bug 604: the main load has no slack for a crowded host

Found by: outside testing, at `94e9f9b8`, with default settings and a warm spare.

**How it shows.** Where the host stole 1 to 16% of the processor, a kill of the primary stalled clients for 1.6 s, and one of the backup for 3.0.
Where it stole up to 33%, a pause and a cut of the primary stalled them for 42 and 22 s, and the survivor answered alone for 7 to 9 s. Those are single runs, with no control. On a calm host a pause cost 0.65 to 0.83 s.

**Cause.** Not traced, and no fix was tried. [The fixes of bugs 168 and 670](what-the-fixes-cost.md#the-fixes-of-bugs-600-to-683) have since taken more of that slack.

**Test.** It has none of its own yet. `BothStutter` in [test_sick_machines.py](../tests/system/test_sick_machines.py) shows the stall of two crowded machines, as bug 136, but has no spare and no storage.
