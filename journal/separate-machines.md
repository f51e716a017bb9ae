# On separate machines

Rented machines ran the main load with default settings, through ten single faults and a power cut of everything.
**No answer was wrong, the service reset no connection, nothing that was confirmed was lost, and nothing was released alone.**

**But the hosts were crowded, and the 2 s bound was not kept.** So [try shared machines first](../docs/deployment.md#sizes). Machines with cores of their own were not to be had.

The figures are of `3d421db1`, from one run on one set. Times are in ms unless named otherwise. [The journal](keepers-on-separate-machines.md) has each fault.
It also has earlier builds' runs, [with storage](storage-on-separate-machines.md) and [without](runs-on-machines-before-storage.md).

## The machines

Virtual machines, taken as they came: three of 8 cores, one member of etcd, and four of 3 cores for the clients. Round trips were 2 ms or more, and a sync took 0.5.
Their network is routed, so the service was reached over [an overlay](../docs/deployment.md#3-the-network), with each client machine as its own router.

**That network is itself tunnelled, on each machine's own cores.** The hosts took about one of a primary's cores, and up to 5 of a joiner's.
So these figures are largely the hosts' and the network's, and say little about [Abreast's own cost](../docs/performance.md).

The main load is 40,000 connections, 60,000 requests/s, 16,777,216 filled cards, 0.1% of answers truly different, and `inject = "stack"`. Other settings were those that `abreast init` writes.

## Latency

For 90 s each, with no fault.

| | p50 | p99 | p99.9 | longest | cores that the host took from the primary |
|---|---|---|---|---|---|
| `solo` | 13 | 160 | 612 | 4,318 | 1.2 |
| a pair and a spare | 25 | 126 | 271 | 507 | 0.9 |

## Faults

A replica lost power, was killed, frozen, or cut off in one or both directions, or had its guest killed. etcd was cut off, and lost power. Misses are in bold.

| the third seat | a warm spare | a cold spare, on a crowded host | a keeper | target |
|---|---|---|---|---|
| faults | 3 | 3 | 4 | |
| the longest wait within 4 s of one | **2,071** | **4,515** | 1,666 | 2,000 |
| the longest until the next | **2,071** | **10,107** | **3,023** | 2,000 |
| until there was a backup again | 2 s | **39 s, and twice over 150** | **10 to 52 s** | 10 s |

There was no failover without a fault. A spare took 147 s to warm.

## A power cut

All three machines and etcd lost power under load, and with it their unsynced writes. From the power's return, the first answer and protection each took 18 s. Some clients' own timers kept them waiting for 70 s in all.

## Not met

- A joiner whose host takes half of its cores crawls for minutes, and the primary slows its guest for it, while a sound machine waits to join. Replace such a machine.
- A second fault during such a join, of the machine that kept the commits, stalled clients for 17 s.
- That joiner's store filled a disk of 23 GiB.

## What the main load uses

For 40,000 connections, 60,000 requests/s and a guest of 4 GiB. The cores and the network were measured without storage, in a lab and on separate machines.
With storage every answer waits for a checkpoint, which takes more of both.

| | used | give it |
|---|---|---|
| cores, on each machine and spare | primary 2.1 and backup 3.5, and more for a tunnelled network | 8, that no other tenant shares |
| memory | 9 GiB: the guest twice, and 1 GiB with the system | that, for the largest that the guest may grow |
| a local disk, for storage | up to 3.25 times the guest, and 300 MiB | 20 GiB, on a device of its own that syncs in well under 1 ms, and takes three times what the server changes |
| the link | 380 bytes a request, or 180 Mbit/s, nearly all towards the backup | 1 Gbit/s, to leave room for a resync |
| packets a second, in and out | primary 126,000 and backup 78,000. A lone primary 172,000 | half as many again as a lone primary: after a takeover, all clients repeat at once |
| the round trip between replicas | 1 to 2 ms. Without storage, each answer waits for half of it, and up to 1 ms more | as little as separate racks or zones allow |
| each member of etcd | under half a core, for ten pairs | 2 cores, and a disk that syncs in a few ms |

`abreast` reserves 32 TiB of addresses, and its guest 16, of which only the pages in use take memory. So leave `vm.overcommit_memory` at 0
or 1, and set no limit on addresses (`ulimit -v`, `LimitAS`). The doctor checks that.

Bandwidth and packets grow in step with requests. **Packets ran out first.** A network that is near its limit queues
heartbeats too. Timeouts grow with the round trip, so that costs no change of epoch, and the status says `congested`.
