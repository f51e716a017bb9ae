# Bug 784: an interrupted `save` or `restore` left its image behind

Fixed. Found by: a tester.

**How it showed.** After SIGTERM, the draft of an archive stayed for good, and so did `restoring` in the store. The loser of two `restore`s at once kept a whole image.

**Cause.** Only destructors cleared up.

**Fix.** A handler for signals would miss SIGKILL and a power cut. So each command locks what it is writing, and whoever comes next removes what is not locked: a `save` to the same folder, or a start of the replica.
A `restore` that finds the record changed takes its segments back. After any other error of etcd they stay, since the record may have been written.

**Tests.** `test_what_a_killed_save_or_restore_leaves_is_cleared_up` and `test_of_two_restores_at_once_the_loser_keeps_no_image` in [test_archives.py](../../tests/system/test_archives.py). The second meets its race only by chance.
