# Bug 605: a spare that could not reach etcd was called warm

Fixed. Found by: outside testing, in 2 of 2 tries.

**How it showed.** Both replicas' status said `warm` of a spare that could never have joined. Only its own note told of the trouble.

**Cause.** Warmth was the feed's alone, and a feed needs no etcd. But a spare learns of an empty place only there.

**Fix.** After 3 s without an answer from etcd, the spare asks its source. If that says `protected`, and so reaches etcd, the spare ends its feed. It keeps its copy, and is fed again once etcd answers.
To end the feed without asking would chill every spare in an outage of etcd itself, just before the takeover that may be waiting for its end.

**Test.** `test_a_spare_that_cannot_reach_etcd_is_not_called_warm` in [test_pair_rule.py](../../tests/system/test_pair_rule.py).
