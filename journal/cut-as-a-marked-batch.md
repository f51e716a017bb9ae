# The cut is a marked batch, and the backup stops at it

> **Partly superseded.** The cut is as below, but [the backup now releases](release-from-the-backup.md), and so it is the one that keeps back what follows a cut.

**Problem.** A checkpoint needs a cut in the input, and three things have to line up with it: which of
the primary's output it covers, which of the backup's output may still be compared, and which inputs
the restored backup must see. QEMU's COLO got each of these wrong at some time (docs/internals/prior-art.md).

**Options.** Nothing was measured here: the options differ in what can go wrong, not in speed.

1. *Ask the guest to park wherever it is,* and learn the cut afterwards. The backup may have run past
   it, so its inputs must be kept and replayed, and its output after the cut recognised and thrown away.
2. *Mark a batch.* The primary flags one batch, and both guests park after it.

**Chosen: 2.** Output from after the cut may only be compared with the restored backup, so whatever the
old backup did beyond the cut would be wasted. If it never goes beyond, nothing needs replaying: later
batches just wait in its queue. It can also spend the wait finding its own dirty pages, while the
primary finds its own. If the primary dies half way, the backup resumes its untouched guest and runs
the queue.

The primary's output from after the cut waits in a plain queue *in front of* the comparator. The first
sketch let it in, tagged with its checkpoint. That had a hole: the old backup's ACK could be ahead of the
primary's at the cut, so a later ACK of the primary's would have left on the word of a backup that no
longer existed. With the queue, a commit is simply "the backup is now what the primary last reported".

**Cost.** All output waits from the cut until the restored backup has caught up. That window is what
the p99 is made of.
