# A revival outlasts its epoch

## The problem

With restarts, storage and overlapping faults, [one seed](planted-bugs-after-keepers.md#what-fresh-seeds-found-last) had failed P2, untraced. That seed was run again at `caade218`, and 4,000 fresh ones at `876c9573`.

| seeds | complaint | cause |
|---|---|---|
| The old one, and 2 fresh | A session got what a single server would not have sent | **The oracle.** A revival makes each client give its connection up. If that was the closing inquiry, its empty answer passed for the ledger. The client now asks again. |
| 4 | A segment of no stream | **The product**, below. |
| 6 | Nobody serves, or a client never finishes, beside a fault that lasts | Not fixed. In the two that were traced, the primary had lost etcd for good, and so never read the order to restart, which its backup had obeyed. In another the server was started anew with `when_alone = "pause"`, and waited for a joiner whose disk was full. |
| 1 | The pair is never protected again | Not traced to the end. etcd was wiped, and no machine with a seat had the last state. The status names `--revive`. |

Of the first two kinds, the old seed and four fresh ones were traced.

## The bug

A stored state counted as revived while the record's *reason* said so. But each epoch has its own reason. If `abreast restart` came before the revival's first checkpoint, the new server kept the secret from before the revival, and so could repeat another history's sequence numbers. That is what the oracle saw.

Worse follows, by reading. After a power cut before that checkpoint, the stale state would load as in any recovery, and go on with its connections and its entropy.

## Options

| option | against it |
|---|---|
| Any state of an earlier restoration is revived | `--without-silent`, and earlier releases, raise the restoration and keep the connections. |
| Go by the record's fork | `serve-alone` makes one too. |
| Keep the reason until the first checkpoint | A restart needs its own, for the new primary and for the command that waits. |
| **The record has `revived_in`, the restoration of its last revival** | Chosen. It is left out while it is 0. |

A restart on such a state draws a new secret.

**Tests.** The script `revived_and_restarted`, which catches the planted `restart_forgets_revival`, and `WithoutSilent.KeepsARevivalThatHasNoCheckpointYet`. `sim_restarts_among_faults` has overlapping faults, but none that last. No script reaches the repeated inquiry: it takes a revival in the few milliseconds of that.
