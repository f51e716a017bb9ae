# Answers may wait only for the server's own syncs

> **A draft.** It has never been compiled, and none of its tests or benchmarks (`redis-one`, `redis-syncs`) has run.

**The problem.** A database syncs what matters, and expects to lose the rest. With `checkpoint` each of its answers waits for two disks, reads too, so a client that waits for each answer is far slower than on Linux.

**The rule** is in [`SyncPoints`](../src/protocol/durable/sync_points.h). The guest says of each batch whether the server has synced. A pair's output leaves on the twins' agreement, as far as the batch before the first sync that no cleared commit has.
Each commit that may be outrun so says that in its description. A recovery that loads one starts the server anew on its files, with a fresh secret, and never lets the old memory go on.

| choice | taken | not taken, and why |
|---|---|---|
| What the disks get | The usual checkpoint, of memory and files | Only the files. That would be a second store, and a failover with a keeper's tail needs the memory anyway |
| Who knows that a state is old | The commit itself | The machine's setting. It may have changed since, and would also reset connections after a planned stop, or when the loser goes on from a keeper's tail |
| When the mode begins | Once a commit that says so has been cleared | At once. An earlier commit would then pass for all that clients were told |
| The guest's flag | *Has not synced* | *Has synced.* An earlier runtime sends zeros, and must wait for every checkpoint |
| A lone replica | Each answer waits for the keeper's disk, as ever | The keeper's memory. It would need a second kind of confirmation, and a keeper's restart would cost a copy. So a lone replica is no faster in this mode |
| A write through a mount | Always counts as a sync | The mount doesn't pass `O_SYNC` on |
| A stop, a restart, a deploy | The mode ends first, and a cut follows | To treat them as power cuts. Linux loses no unsynced write in those |

## What is left

- **The simulator doesn't check this mode.** Its server has no syncs, and its oracle demands P7.
- When the server crashes on both replicas, the writes since the last checkpoint are lost, up to `storage.checkpoint_every_ms`. Linux's page cache would keep them.
- If the standby is slow to claim the service, a restarted primary and the keeper may recover from an outrun commit beside it. That resets connections which the standby's guest could have kept.
- `abreast save` and a restore point copy an outrun commit whole. An operator's revival then serves its memory, as it does any old state's.
