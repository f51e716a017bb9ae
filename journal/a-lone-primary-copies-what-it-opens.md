# A lone primary copies what it opens

Found by: [a review](a-review-of-the-limits.md#the-bugs).

**The problem.** In a pair, `open` [waits until the backup could read the file](bugs/34-replaced-file-was-lost.md). Without a backup it did not wait, since no other machine could take over. With keepers one can.
If that machine lacked the file, and the background copy was not yet whole, reads gave `EIO`. A new build's trial had the same gap: its batches say that there is no backup.

| option, by reasoning | |
|---|---|
| Ask the replica that was put out | It is dead or out of reach, or it would be the backup. |
| Ask the keeper | It has none of the machine's files. |
| Refuse the file, or wait for a backup | Nearly always the file is on every machine. So one ordinary failure would fail a sound service's requests. |
| Wait for a copy of any file | It stops an event loop for 10 s and more for each GiB, after one ordinary failure. A server that opens a huge file as it starts would have it in its image for good. |
| **Wait for a copy of any file that a spare copy could hold** | Chosen at first. That is a sixteenth of `files_mib`. If other copies have the room, it takes free memory. |

The host says so in each batch, by an answer that is given though there is no backup. An earlier runtime ignores that.

The last 16 copies outlast their last `open` by 10 s, since a web server opens a file for each request.

## The rule for every size

That first fix left two holes. A file beyond the bound, or beyond the free memory, was opened at once. And no file was copied if the latest backup had ever said that it had it, though a deployment may have reached that disk since.

The rule is now the same with a backup and without: **no answer depends on an open file until a second machine could read it.** Either a backup has opened its own, or the image has a whole copy.

| an outsize file, and no backup | why |
|---|---|
| While serving, `open` waits 0.5 s for a backup, then copies into free memory, and otherwise gives `ENOMEM`. | Holding answers here would stop every client for one download, which could then never end. |
| Before a server's first backup, `open` returns at once, and [no commit counts](../src/guest/filesystem/disk/sole_files.h) until the file is safe. | A refusal would keep a sound server from starting or being deployed, and a copy would put its whole database in the image. A backup is seconds away. |
| The last backup's word still counts, for an outsize file only. | Without it, one ordinary failure stops an event loop for 10 s a GiB, or fails a sound service. And an outsize file that was open when the backup left has no more than that word either. To lose it, both machines must lose it, which is the design's limit. |

A backup used to leave if it lacked a file that no copy could hold. That now saves nothing, since the lone primary would refuse the file. So the backup stays, and the question's "last chance" is gone.

A commit counts only from the first batch without such a file, and not as soon as there is none: an earlier commit has the file open, and no copy.

A pair without storage releases by its twins' agreement, and a new build's state reaches the backup with the next `Cut`. So the primary withdraws its clearance as soon as the guest reports such a file, on the same stream and ahead of that `Cut`.

**The cost.** A lone primary's first `open` of a file takes about 2 ms for each MiB, and keeps to the pace of the commits. So does a deploy's, within its time limit. That has not been measured under load.

**Tests.** `Lone` in [files_test.cc](../tests/guest/files_test.cc), the host's word and the gate in [node_test.cc](../src/protocol/roles/node_test.cc), and `FilesOfALonePrimary` in [test_deploy.py](../tests/system/test_deploy.py). The simulator's guest has no files.
