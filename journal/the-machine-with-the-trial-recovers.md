# The machine with the trial recovers first

**How it showed.** In periodic mode, with three machines, a request crashed a server whose handler took 0.3 s to die. Its sender was never reset, and each of its repeats crashed the service again. Nothing was lost. The gate found it on a quiet machine, after the same test had passed on a crowded one.

**Cause.** The slow primary was replaced before it died, so it had no trial. Its successor crashed, and so did the spare that had just joined. That last primary's disk was not yet whole. With a keeper's tail both others could load the same commit, and the first by name did: the one without a trial. Before keepers its disk would not have counted.

**Fix.** Among equal offers the record's standby comes next after its primary, and only then the names.
A flag in each seat's word would say exactly who has a trial. But the record is the same for all, whereas two machines that read each other's flags a moment apart could both wait, or both load.

**Test.** `test_and_there_with_a_server_that_is_replaced_before_it_has_died`, in [test_crashes.py](../tests/system/test_crashes.py).
