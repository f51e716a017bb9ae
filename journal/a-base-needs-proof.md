# A tail's base needs proof

## The problem

A tail has every line that has changed since its anchor, so it fits any commit of its history from there on. A recovery took the earliest such commit on its disk, unless [that commit's descent refuted it](a-keeper-knows-its-sender.md#a-machine-that-loses-power-before-it-finds-out).

That was too little. A slow disk leaves commits out, and the anchor could be one of those. A primary that was then reverted to a moment after the anchor made a commit that descended from the anchor, was the earliest on its disk, and had lines that the tail knew nothing of.
`GappedDiskTest` does that with real stores and a real keeper, and loaded a state that never was.

Reading showed a second way, with no slow disk. A primary that has loaded its state from a keeper has no base on its own disk but the first commit that it makes itself, and that too may be from after a revert.

## Options

| option | against it |
|---|---|
| A digest of the state in each commit | A pass over each commit's lines, on three machines. |
| The tail names the commit that the primary's disk had, beside the anchor | It changes the keeper's log and the seats' words. And that commit may have been on its way to the disk at the snapshot, and be left out the second time. |
| Only refuse a base that nothing vouches for | Safe, but a sound machine whose disk had been slow would be refused after an ordinary power cut. It may be the only base. |
| **Refuse it, and see to it that a sound disk always has proof** | Chosen. No format changes. |

## The rule

A commit on a machine's own disk is a base only with proof that it is of the tail's history:

- another machine made it, so it has no descent. That covers every store of format 1;
- or it is the anchor itself, by batch and stamp;
- or a later commit on that disk says that it had been cleared;
- or the tail has that very commit, by position and stamp. The loader sees that as it reads.

The earliest commit with one of the first three is taken, and failing that the latest, which the tail is likeliest to have. Otherwise the load fails, and the machine counts as having no base for that tail. It then takes a keeper's whole log if there is one, or leaves the service to another machine. If there is none, `restore-record --revive` offers its own disk's state.
A reviewer found that the first version tried the same base for ever, and that it took the earliest commit where only a later one was in the tail.

Three things keep proof on a sound disk. The anchor is now always a commit that the primary's disk has saved, which replaces the backup's own rule for that. The trail pins that commit or none. And a compaction gives up its old base only once a synced commit calls the new one cleared, which is one commit later than it did.

## The price

The anchor may trail by one more save of the primary's. No answer waits for it. Nothing was timed.

**Tests.** `GappedDiskTest` and `RevertedDiskTest` in [keeper_test.cc](../src/protocol/store/keeper_test.cc), against the planted `doubtful_base_believed`, and `DurabilityTest` against `anchor_left_out`.
The simulator demands that no disk has only a base without proof. Its `revert` makes no second history, so only the unit test shows the refusal.
