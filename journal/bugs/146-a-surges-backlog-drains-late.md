# Bug 146: after a surge, the backlog drains slowly at first

Found by: a tester of this round.

**How it shows.** The main load rose sevenfold for 4 s, with no fault and no limit on the network. For 1 to 2 s afterwards the answers that were owed stayed at about a million, and only then fell by 350,000 or more a second.
The bare server on kernel TCP began at once. The last few hundred came 11 to 35 s later, but the bare server has such a tail too, which looks like the clients' own timers. Nothing was wrong or reset.

**Cause.** Not found. The pace's caution lasts 2 s too, but in two runs that printed the pace, it was never cautious. The backup stayed in those, since [bug 139](139-a-surge-of-requests-costs-the-backup.md) is fixed.
In the run that was read, the guest made over 100,000 segments a second meanwhile, so it was not idle. With the test's load, the pair gave about 110,000 answers a second until a second after the surge, and then up to 340,000.
Perhaps a client's requests come packed together only once its earlier ones have been acknowledged. That was not checked, and no fix was tried.

**Fix.** On quiet cores it went once [a backlog of input merged](../input-merges-in-a-backlog.md).

**Open.** Beside three other labs, on overfilled cores, 1 run of 3 still gave 12,000 answers in that second, against a best of 335,000. That was not traced.

**Test.** `Surge` in [test_surge.py](../../tests/system/test_surge.py) is expected to fail.
