# Bug 226: a join beside heavy writing stalls clients

Found by: the test of [the rule for load](../load-never-costs-a-copy.md), on crowded cores.

**How it shows.** The server writes five times what the link carries, and is slowed so that a backup can join. In 2 of 6 runs with storage one answer took 2.01 or 2.02 s. Nothing was lost, and the backup joined.

**Cause.** Not traced. A request may wait through a hold of 0.6 s, then for the joiner's first checkpoint, and then for its own. Holds of 1.2 s did the same in 2 of 6 runs.

**Test.** One assertion of `Churn` in [test_heavy_writing.py](../../tests/system/test_heavy_writing.py) is expected to fail.
