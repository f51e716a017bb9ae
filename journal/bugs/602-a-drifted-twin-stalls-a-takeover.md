# Bug 602: a drifted twin stalls a takeover

Found by: outside testing.

**How it showed.** A server with several threads stored 700 MiB that differed between the twins, unseen by clients. A takeover then took 6 to 8 s, though the status had said `protected`.

**Cause.** To keep [a hang](06-a-deadlock-was-copied-over-the-healthy-twin.md) from being copied, such a twin was never overwritten for drift. The backup's disk and the spare hold the primary's memory, so all of the difference was written and sent while clients waited.

**Fix.** The runtime reports a digest of how many threads there are, of what they wait for, and of [how often they have woken each other](793-a-hang-at-a-descriptor-is-copied.md). Beyond 48 MiB the backup installs the first checkpoint at which both digests agree.

| also considered | why not |
|---|---|
| The bound for every server | It copies a thread that has hung, which loses data to save time. |
| Only an obstacle to `protected` | A sound server would stay unprotected for good. |
| Install the last checkpoint at the takeover | The shadow may be in the middle of the next, and without storage the twin is ahead of it. |

**What is left.** While the digests differ the drift still has no bound, and beyond 160 MiB the obstacle `twin_has_drifted` says so. That goes for a runtime of an earlier release too.
The digest at first had [only seven bits](925-a-narrow-digest-lets-a-hang-be-copied.md).

**Test.** `test_drift_is_undone_while_the_threads_of_both_twins_wait_alike` in [test_threads.py](../../tests/system/test_threads.py). The two before it show that a hang is still not copied.
