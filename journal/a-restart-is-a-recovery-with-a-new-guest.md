# A restart is a recovery with a new guest

**Problem.** A server that has hung on both twins, or whose state crashes by itself, stays so for ever: every copy of its memory is faithful. On Linux its operator restarts it, and it reads its files back. Here the files are in the same image as the hang.

| option | why not |
|---|---|
| Reset the server's part of the image, as numbered input | The protocol would not change at all. But a crashed guest takes no input, and the runtime's threads, timers and TCP share one heap with the files. |
| Export the files, and `create --discard-state` from them | A new history ends the old one's store. A power cut in between would leave nothing. |
| The command writes a record that names no replica | Replicas rightly follow no record that one of them could not have written, since a rolled-back etcd looks the same. |
| **End the replicas, recover from a disk, and change guests before the claim** | Chosen. |

All that makes [a recovery](coming-back-from-a-disk.md) safe then holds for a restart: which disk may serve, the one swap that claims the service, and a store that keeps its old state until the new one is whole.
A hung pair and a crashed one are the same case, since ending a replica whose disk counts loses nothing that a client was told. The price is that it needs storage, and loads the whole image to get at the files.

**The order** is a key in etcd that names the record's count of restarts, which the claim raises. So it outlasts the failover that ending one replica may cause, and is void afterwards without anybody removing it. An epoch would have served for neither.

**The files go straight from one guest to the next,** in [the stream that fills volumes](../src/guest/volume_stream.h), which has a version. The loaded guest sends them from its park, so none of the server's code runs, and ends.
They touch neither a disk nor the host's memory. A stream that is cut short ends the new guest before the server has started. The limits on files are lifted meanwhile, since stores through a mapping may have taken the last guest beyond them.

**Not done.** The simulator gives no such order, so the restart is checked only with real processes. Space that was allocated and never written comes back as a hole.

## The rules in 0.3.0

**With storage,** give the command on any machine. The replicas end their guests, a machine whose disk counts loads the last checkpoint, and a new guest is given its files. That takes a few seconds, plus the time to load the checkpoint.
The command waits until the server listens, for up to `--timeout` seconds, by default 120. It then withdraws an order that a living primary has not obeyed. The disks keep the old state until they have a checkpoint of the new one, so after a failure meanwhile the old one comes back: give the command again.
It needs etcd, and is refused while a replica has no storage. If the new server can't be loaded, or ends before it is saved, the old one comes back and the command fails. It is saved once it listens or dials, or else after 20 s in which etcd answered.

**Without storage,** a server that has served anybody leaves its guest behind when it exits or crashes. If the twin's server is sound, the service goes on from that. Otherwise the pair goes on protecting the files and the store, and the status is not `serving`, and says why. Clients wait, and volumes still work.
Give the command on the primary, once it has a backup, and in a fleet with `--service`. In `solo` mode it needs free memory for a copy of the image instead. It is a deploy that doesn't ask the old server to end, and `abreast history` lists it as one. So the new server must be ready within `--timeout` without hearing from any peer, and nothing changes if it fails.
The files are lost if both guests get `SIGKILL`, or if the crash is inside the runtime, as after a wild write to its memory.
