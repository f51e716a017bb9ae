# An archive is restored as a new history

## The problem

Two disks outlast a power cut, but not the loss of a site, nor an operator's mistake that both twins have faithfully applied. That takes a copy from which the service can be brought back, later and elsewhere.
Such a state is older than what clients know. So it must never serve by itself, and must come back with fresh entropy and no connections.

## Saving

| | | |
|---|---|---|
| Ask the replica for a fresh base, as for a spare | It would be as small as the image. But it needs a living replica, a second reader of the shadow, and work in the main loop. | not built |
| Copy the store's folder | Segments come and go during the copy, and a copy that is cut short still has earlier commits, so it passes for whole. | not built |
| Open all segments at once, and seal their entries anew in one file | It needs no replica, and checks every byte as it goes. Only the last commit is kept, so a short file has none. It is up to three images long. | **built** |

An open segment stays readable when a compaction removes it. The record says whether this disk has all that clients were told, so `save` reads that before it opens anything.

The archive carries the kept copies of the program and its libraries. An image is useless without exactly those, and new machines will have had their updates.

## Restoring

The first idea was to put the files back under their own lineage, with a record that lists the disk. Then the old machines' disks have later checkpoints of the same lineage, and each rule that compares positions would need an exception.
As a new lineage, a restoration is `create --discard-state` with a checkpoint in place of an empty guest. Recovery loads it as it would after a power cut.

**What says "revive" is in the checkpoint, and not in the record.** The record changes as soon as the machine claims the service. If the power failed then, the next start would have found the same old checkpoint under an ordinary record, and gone on with its connections and its entropy.
For the same reason a primary now makes no checkpoint before the batch that revives its guest. It could have, while it waited for its first lease. Both were found by reading, and the first has a test.

**Everything that can refuse does so before the record is written,** since machines remove an ended lineage from their disks at once. So `restore` starts a guest and compares its fingerprint, and reads the whole archive first.

## Other tools

An archive was always written and read in order, with its only commit last, so a pipe needed no other format. A timer can't know which machines are the replicas today, so it runs on all, with `--skip-on-spare`.

To get files out, the command could read the runtime's tree in the image. But that layout is each release's own. **So it starts the archive's own runtime, gives it the image, and has it hand the files over as for a restart.** That stream has a version, and the server never runs. It costs one image of memory.

Increments were not built. The log has the changes since an earlier archive only until the next compaction, which on a busy service is minutes. They would take a hash of each page in each archive, and a whole image in memory at each `save`.

## What is left

If etcd refuses the last swap, the restored files stay in the store's folder, unused. An archive can be restored only by a release that can host the runtime in it.

## The processor that an archive needs

Outside testing noted that without `cpuid_fault` an archive needs every feature of the processor that made it, and that nobody was told. The server may really be using them all, since nothing could hide them from it.

| option | |
|---|---|
| Have `init` hide all that is not portable. | Without the trap that is only a promise. A JVM would use AVX-512 all the same, and a backup that lacks it would be let in, and crash. |
| Patch each `CPUID` in the loaded code, as the input log does `RDRAND`. | The true fix, and not built. It changes the code of every guest on such machines, and still needs the fallback for code that comes later. |
| **`save` names the features beyond the portable ones.** | Chosen for now. The operator learns it at the first backup, and not at the first restore. |

## The rules in 0.3.0

`save` reads this machine's store, at up to 200 MiB a second, and needs no replica. So it also works after `abreast stop`. Write the archive to another disk than the store's: what a compaction removes meanwhile
keeps its room until `save` has ended. The store's disk must be one that counts, and have the last answer. A living replica can show that, and so can what the replicas left in etcd at `abreast stop`.
After a power cut it takes both other seats, so start the service first. `--even-if-stale` saves whatever the disk has, and needs no etcd. That is the way back from a disk that may not serve by itself.
