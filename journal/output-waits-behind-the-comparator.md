# Output waits for the disks behind the comparator

**The problem.** An answer may leave only once the disks can bring back its state. The guards against a hung or dying primary need a twin that runs, and a comparison of what it writes.

## Where to hold it

| | |
|---|---|
| In the comparator, as periodic mode does | Nothing is compared in that mode, so the guards would go blind. Output from after a cut is kept aside until the commit, so a sync would hold up the next checkpoint. A lone primary would need the backup's `Releaser`. Not built. |
| **In a queue after the comparator** | Chosen. Each segment is tagged with the primary's latest batch, and leaves once the disks have that batch. |

To the rest of the protocol the [gate](../src/protocol/egress/output_gate.h) is a delay in the network, and what it drops at a change of role is a loss there. Every takeover already sends again all that is unacknowledged, so no rule had to change.
A log of inputs can later open the same gate. What it costs: an ACK and the answer that follows it no longer merge while they wait, and a full network's queue is no longer served fairly within one checkpoint's output.

A tag is only a bound. So a backup releases what came before a cut before it compares what followed, or the last answers of each checkpoint would wait for the next.

## Which disks

The record lists them, and only the primary changes the list, by swaps of its own. To fold that into the swaps that change the pair would save one round trip to etcd in a failover. But each of those swaps would then need its own proof.
As it is, DiskRoll has one rule: output waits for a disk from before it is listed until after it is struck. A disk of a machine that is gone simply holds everything until it is struck.

- **The last disk is never struck.** To go on in memory would break P7 in silence, and leave nothing to come back from. So answers wait, and the status says why.
- **Each machine times its own disk,** from when it is given a checkpoint. The primary could time both, but would blame the backup's disk for a slow link.
- **A slow disk is struck only if the other is prompt.** Disks on one host stall together.
- **Slow means over 100 ms late for 0.5 s.** The longest stall that a sound disk showed in a prototype was 164 ms, and a disk that takes 300 ms for each sync is out within a second.
- **Checkpoints follow the syncs.** While the disks are idle they begin 1 ms apart, and otherwise at `checkpoint.spacing`. At 5 ms, a client that asks one thing after another would get 200 answers a second. They have [since been made to overlap](checkpoints-for-the-disks-overlap.md).
