# A joiner ended a lone primary that was short of descriptors

**How it showed.** A lone primary with few descriptors left, or no room for a thread, served until a spare dialled it. Then an exception ended it, with the only state.

**Cause.** A join makes the tracker and the image's thread on the main loop, and nothing caught their errors. The image's thread caught only `Error`, and its helpers nothing. Three more faults lay behind that one: a pool that could start only some helpers waited for them for ever, a failed mapping leaked 16 TiB of addresses, and a tracker that had failed halfway could never be made again, so the guest was compared whole for the rest of its life.

**Fix.** Whatever the image lacks takes down the link, with the reason in the log and the status, and the spare tries again. Helpers and populators are done without. A `Shortage` is told apart from a missing feature, and leads to no slower way. A primary that can't even accept the call says so.

**Cost.** None.

**Test.** `Shortages` in [test_last_copy.py](../../tests/system/test_last_copy.py) raises each limit step by step.

Found by: outside testing.
