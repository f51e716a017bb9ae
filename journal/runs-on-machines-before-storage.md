# Runs on machines, before storage

This was [the manual's page](separate-machines.md) until [the runs with storage and a spare](storage-on-separate-machines.md). All of it is of two machines, with the state only in memory.

On machines that carried the main load with ease, a pair's p99 was 11 ms where a server without a backup gave 6, and 23 to 27 with the replicas 10 ms apart.
There, 64 single failures stalled clients for at most 0.83 s. No answer was ever wrong, and no single failure reset a connection.

**Half of the sets were not like that.** Their hosts were crowded, and `solo`'s own p99 was 27 to 1,535. There a pair was often worse still, dropped healthy backups, and missed the 2 s bound.

Times are in ms unless named otherwise. The letters are those of [the journal](runs-on-machines-whose-paths-dipped.md), which has every run, and the worse ones of earlier builds.
The commits that are named here [are lost](README.md). All of them came before `22a420c`.

## The machines

Rented virtual machines, taken as they came: 8 cores for each replica, 1 for each member of etcd, and four of 3 cores for a pair's clients.
Their network is routed, so the service was reached over [an overlay](../docs/deployment.md#3-the-network), with each client machine as its own router.
Replicas were 2 to 5 ms apart under the load, or 10 where a delay was added. The MTU was 60,000 unless named.

**That network is itself tunnelled, by one thread on each machine's own cores.** The main load keeps that thread 81 to 95% busy on a lone server. The hosts also had other
tenants, and a machine's speed changed by the minute. Single paths froze for up to seconds. So these figures are largely the network's and the hosts', and say little about [Abreast's own cost](../docs/performance.md).

The main load is 40,000 connections, 60,000 requests/s, 16,777,216 cards, 0.1% of answers truly different, and `inject = "stack"`.
Other settings were those that `abreast init` writes. Every answer was checked.

## Latency

Runs of 60 s, with `solo` and `lockstep` in turn. The target is a p99 within two round trips and 3 ms of `solo`'s. Misses are in bold.

| set | build | p99 of `solo` | p99 of `lockstep` |
|---|---|---|---|
| C | `0bc3831` | 55, 6.2, 6.5 | 11.6, 10.8, 11.1 |
| B, 10 ms apart | `0bc3831` | 5.8, 78, 6.3 | 26.5, 22.9, 24.5 |
| D, at 45,000 requests/s | `0bc3831` | 26.1, 10.4, 10.0 | 28.7, 18.7, **22.4** |
| H, at an MTU of 1,500 | `5d9f43b` | 7.0, 9.6 | **17.0**, 13.1 |
| A, whose paths froze | `0bc3831` | 156, 164, 369 | **354**, **350**, 183 |
| E, with crowded client machines | `1f0ce61` | 31, 70, 77 | **53**, 74, 69 |
| F, 10 ms apart, whose backup's host took three cores | `1f0ce61` | 27, 663, 759 | **998**, 510, 625, mostly unprotected |
| G, which could not carry the load | `1f0ce61` | 1,535, 1,367, 1,443 | **1,644**, **3,406**, **19,059** |

Set A in a calmer hour, at `6259808`, with the primary's figure before the backup's:

| | p50 | p99 | thousands of packets/s | the link's bytes a request | busy cores |
|---|---|---|---|---|---|
| `solo` | 1.5, 2.1, 2.3 | 4.7, 9.2, 11.7 | 168 | | 5.1 |
| `lockstep` | 5.9, 5.2, 5.1 | 14.5, 16.3, 18.0 | 120 and 71 | 456 | 3.9 and 3.4 |
| `periodic` | 8.6 | 24 | 115 and 64 | 344 | 4.0 and 1.9 |
| `lockstep` at `4a87159`, where the primary released | 8.7 | 58 | 173 and 8 | 894 | 4.6 and 3.0 |

Cores include the tunnel and spinning. Checkpoints add nothing to p99 here: it was the same with no truly different answers.

## Faults

Each pair had 30 to 32 single failures in one run at the main load, 27 s apart, and each undone after 4 s. Either replica lost power, was killed, frozen, or cut off in one or both directions,
was cut from the clients or from etcd, or had its guest killed, stopped or slowed. The link and members of etcd failed too. Sets C and B ran `3b7c591`, and E and F `1f0ce61`.

| | C | B, 10 ms apart | E | F, 10 ms apart | target |
|---|---|---|---|---|---|
| the primary dies or is cut off | 365 to 572 | 437 to 539 | 491 to 840 | 370 to 494 | 2,000 |
| the backup does | 128 to 189 | 168 to 378 | 147 to 256 | 161 to 182 | 2,000 |
| the longest stall, at any fault or between them | 804 | 830 | **2,872** | **4,729** | 2,000 |
| healthy backups dropped | 0 | 0 | **2** | **3** | 0 |
| a switchover, five times | 24 to 46 | 46 to 72 | **91 to 155** | 39, 58, **163 to 1,084** | 50 and five round trips |
| everything is cut for 5 s, twice, in s | 13.9, 14.3 | 8.4, 9.7 | 12.1, **16.2** | 10.2, 9.7 | 15 |

On C and B, protection was back at most 7 s after a fault was undone. Set A stalled clients for up to 3.6 s, and then dropped a healthy backup. The next fault came 6 s later, **and lost its state,** as a second failure does.
Set G, with the fast profile, stalled them for up to 10 s.

## Hearing and the fast profile

The longest stall when the primary loses power, is frozen or is cut off, six times each on set D: the first row at `dfe28d5`, and the second at `3b7c591`.

| | default profile | fast profile |
|---|---|---|
| only the primary hears the clients | 386 to 496 | 281 to 515 |
| both do | 163 to 185 | 54 to 103 |
| a live replica was taken for silent, in all the runs with faults | twice in two hours, both on set F | six times in 46 minutes |

## A fleet

Ten pairs shared one etcd cluster and their spares, with 400,000 connections and 600,000 requests/s for 75 s, and a primary was destroyed (`9bc578b`).
Its clients waited 280 ms, and a spare had restored protection after 12 s. No other epoch changed. The pairs' p99 ranged from 16 to 474, and the longest stall was 1.3 s.

## Not met

- With `--churn 500` the pair loses its backup within seconds, whether the churn is shared or local, and none can join until the load ends.
- A path that freezes between the replicas slows the pace for all clients, and after 0.6 s costs the backup.
- The sets that could not carry the load were not measured at a lower one.
