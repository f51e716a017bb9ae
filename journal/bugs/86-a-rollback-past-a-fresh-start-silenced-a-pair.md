# Bug 86: a rollback past a fresh start silenced a pair

Found by: a tester of this round.

**How it showed.** Only `--revive` ended it.

**Cause.** It is one half of [bug 49](49-a-rollback-silenced-a-healthy-pair.md).

**Fix.** See there.

It showed again in two ways. Once the list of predecessors was full, `create` added old histories to it anew, from each member and from old notices, and those pushed out the very one that it was ending. Now the members' records come last, and what is named last stays.

And a service that was created on an empty etcd has no predecessors, so a backup of etcd that was restored later passed for a successor. But such a record names earlier lives of the replicas' own machines, which no successor can. A replica now takes that as it takes a wipe: the pair serves on, and a plain `restore-record` mends it.
By the same token, a replica of the old history that wakes stays silent if a machine of its record answers, in a later life, with a state of another history. At first it took over.
A replica whose machine the record doesn't name still falls silent. To it the record is just what a fresh start elsewhere would leave, after which [it must not serve](26-restore-record-overwrote-a-living-pair.md).

**Cost.** See there.

**Tests.** `PairRepairsARollbackToTheHistoryThatItReplaced` and the two after it in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
