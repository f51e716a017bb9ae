# A lone primary copies what it opens

Found by: [a review](a-review-of-the-limits.md#the-bugs).

**The problem.** In a pair, `open` [waits until the backup could read the file](bug-34-replaced-file-was-lost.md). Without a backup it did not wait, since no other machine could take over. With keepers one can.
If that machine lacked the file, and the background copy was not yet whole, reads gave `EIO`. A new build's trial had the same gap: its batches say that there is no backup.

| option, by reasoning | |
|---|---|
| Ask the replica that was put out | It is dead or out of reach, or it would be the backup. |
| Ask the keeper | It has none of the machine's files. |
| Refuse the file, or wait for a backup | Nearly always the file is on every machine. So one ordinary failure would fail a sound service's requests. |
| Wait for a copy of any file | It stops an event loop for 10 s and more for each GiB, after one ordinary failure. A server that opens a huge file as it starts would have it in its image for good. |
| **Wait for a copy of any file that a spare copy could hold** | Chosen. That is a sixteenth of `files_mib`. If other copies have the room, it takes free memory. |

The host says so in each batch, by an answer that is given though there is no backup. An earlier runtime ignores that.

Two things spare most of the waits. A file is not copied if the latest backup has ever said that it has it: that machine is the likely successor. And the last 16 copies outlast the file's closing by up to 10 s, since a web server opens a file for each request.

**What is left.** A file that is larger than that bound, or than the free memory, is opened at once, as before. Only the operator can put it on a second machine in time, and the status is not `protected` meanwhile.
The latest backup's word is also relied on after its guest has closed the file, so that disk may have lost it since.

**The cost.** A lone primary's first `open` of a file takes about 2 ms for each MiB, and keeps to the pace of the commits. So does a deploy's, within its time limit. That has not been measured under load.

**Tests.** `Lone` in [files_test.cc](../tests/guest/files_test.cc), and the host's word in [node_test.cc](../src/protocol/roles/node_test.cc).
