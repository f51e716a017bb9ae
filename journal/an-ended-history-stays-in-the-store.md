# An ended history stays in the store

## The problem

After [a rewind](a-rewind-is-one-swap.md), one disk has the new history. The other replica's store removed the old one at once, and trusted a restore point to keep it.
A reading found three ways in which that failed: the point made room for a checkpoint that had yet to come, the point could not be made, or a day passed. If the rewinding machine was lost then, so was everything.

## Options

| option | |
|---|---|
| Exempt the point from more limits | A point is a convenience whose errors are only warnings. Each exemption had left another gap. |
| Refuse the rewind unless the other replica has pinned its state | It needs a new question between machines, and refuses just when a replica is off. It covers neither `restore` nor `create --discard-state`. |
| Make room once this machine has the new state in memory | A joiner that the record doesn't name yet can't take over, and has nothing on its disk. |
| **The store keeps the ended history until its disk has a checkpoint of the next** | Chosen. It is the writer's own invariant, across lineages, and needs no write, no room and no clock. |

A spare never commits, and a small disk can't hold both. So a disk that isn't writing the new history also gives up the old one once the record names a backup: two other copies exist then.
A disk that is too small says `failing` until that moment, and a keeper stands in for it. The point is now only the name by which `abreast points` lists that state.

## The same question elsewhere

| | |
|---|---|
| `restore`, `create --discard-state` | They end a lineage in the same way, so the rule covers them. |
| A revival, a cold join | They stay in one lineage, where the writer keeps the last synced checkpoint until a later one is synced, and fails rather than make room. |
| A keeper | It gives up an ended lineage's log when it swears to the next. That is the second copy if the other replica's disk is lost or failing. At first we called that the limit of a second machine, and only warned. A review showed that the keeper's whole copy had already made up for the first. So `rewind` is refused unless another replica's disk reports the last cleared commit, or is off in a service that is down, and not known to be behind. `--on-one-disk` accepts the risk. `restore` has its archive. |

## What was run

The store's two unit tests demand that the old state can still be loaded, which the old code had removed as it opened. The simulator ends no lineage, and so doesn't reach the rule.
Once, on the real programs, the other replica's disk had 12 MiB free beside a state of 65. It kept and listed that, joined as `failing`, gave it up, and the pair was protected within 11 s of the start.
After `create --discard-state` with both disks full, the failing primary enrolled the failing joiner, both gave the old history up, and the pair was protected in 6 s.

A one-off run broke off 72 rewinds of a small server, each at a random moment of the command or just after it. Every time the service came back by itself, protected, with exactly the old ledger and its connection, or exactly the new.

| what was killed | the old history | the new |
|---|---|---|
| the power of every machine and etcd | 15 | 25 |
| the rewinding machine's | 1 | 9 |
| the other replica's | 0 | 5 |
| the keeper's, and the command | 1 | 4 |
| the command alone | 3 | 9 |
