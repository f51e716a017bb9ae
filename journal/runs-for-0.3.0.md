# Runs for 0.3.0

Every figure that the manual had at `242f9f5a`, of several builds, with each target. [The manual](../docs/performance.md) keeps those of one build.

Unless a row says otherwise, the load is the *main load*: 40,000 connections, 60,000 requests/s in an open loop, 16,777,216 skewed cards (4 GiB), 0.1% of answers truly
different, `--inject stack`, and TLS on the link. Every answer is checked. Each command follows [`./run bench`](../docs/testing/benchmarks.md), and ran on an otherwise idle virtual machine with 32 EPYC cores, which held the whole lab.
Times are in ms unless marked. *Stolen* is processor time that the hypervisor withheld. [Separate machines](separate-machines.md) and [volumes](../docs/mount.md) are on other pages.

**A lone figure is from a single run.** [The journal](runs-for-0.2.0.md) has each run, with its commit and all its options. A row with a link of its own is from shorter runs of an earlier build, often with fewer cards.

## Latency and rate

Three loads in turn in one lab, for each row, on `09a7b9c6`. In them 2% of the requests were pipelined, 0.5% split and 0.1% large. No answer was wrong, and no connection was reset. None was long enough for a compaction.

| | seconds | p50 | p99 | p99.9 | the first second's longest wait | stolen, s | target |
|---|---|---|---|---|---|---|---|
| the default settings: `main --fill --disk plain` | 60 | 1.5, 1.6, 1.1 | **13, 11, 10** | 50, 22, 21 | 52, 8.5, 7.6 | 31, 32, 16 | p50 1, p99 3, p99.9 10: **missed** |
| the same on the lab's drive | 20 | 2.7, 2.6, 2.5 | 7.3, 7.2, 7.1 | 16, 13, 13 | 77, 15, 11 | under 0.3 | p99 10: met in these short runs |
| `stored --disk plain`: 2 ms apart | 20 | 2.5, 2.4, 2.6 | 4.2, 4.0, 4.3 | 5.7, 7.0, 8.3 | 17, 15, 12 | under 0.2 | p99 5: met in these short runs |
| `main --fill --storage none` | 15 | 0.13, 0.12, 0.15 | 0.42, 0.43, 0.55 | 1.5, 1.3, 1.7 | 12, 6.0, 4.6 | under 0.2 | 1.5 times `solo`'s p99: **missed**. No wait over 15: met |
| `main --fill --mode solo` | 8 | 0.04, 0.05, 0.04 | 0.14, 0.16, 0.14 | 0.22, 0.29, 0.26 | 10, 5.0, 4.5 | under 0.1 | |

The first row's host was busy, and that row has no calm run of a minute. Of a typical answer's 1.3 ms, 0.1 is the server's backlog, 0.5 the wait for a checkpoint, and 0.5 the disks.
[The journal](cuts-follow-the-disk.md) has more runs, and each stage beside the hardware's limit.

**Unless a row names a commit, the further figures on this page are from earlier builds, which had `checkpoint.patch_stores` on.**

| | measured | target |
|---|---|---|
| `stored`, in [a compaction](a-store-overwrites-its-files.md) | p99 11 | p99 5: **missed** |
| `stored --disk-sync 1` | p50 9.0, p99 20 | |
| `stored --storage log` | p50 3.8, p99 9.0, and 846 bytes | p50 within 0.5 and one sync of the next row's: **missed** |
| `far --fill --storage none` | p50 1.7, p99 3.4 | p99 3.5: met |
| [`headroom`](cuts-follow-the-disk.md#the-rows): 150,000 requests/s on 100,000 connections | p50 20, p99 52, with default settings and 2,097,152 cards. An earlier build without storage had a p99 of 0.9 | 5: **missed** with storage |
| [`max-rate`](what-limits-a-pair-of-one-core.md), at a p99 of 10 | 150,000 requests/s, and 200,000 without storage | 340,000: **missed**. The guest's one core fills, and with storage the image's thread |

## Several cores

**A pair can't carry the sale load.** In its runs clients gave up after 8 s. No answer was wrong, and no connection was reset.

| | measured | target |
|---|---|---|
| `sale` | p50 4.2 s, and 2.3 million requests given up. Protected throughout; 4 s stolen | p99 10: **missed**. The image's thread can't keep up |
| `sale --storage none`, three runs | p50 4.3, 3.8 and 4.3 s. It answered 4.4, 2.1 and 4.7 million requests, and about 2 million were given up. Protected throughout; under 3 s stolen | **missed** |
| the same on `9392a07`, in turn | p50 3.8, 3.5 and 3.5 s. It answered 1.0, 1.2 and 1.1 million, and about 2 million were given up. Protected for 30% of the first run, and never in the others | |
| `sale-failover` | Clients gave up likewise, and the run was ended before its closing check | a stall of 500: **missed** |
| [`sale --rate 80000`](what-stops-the-sale-load.md#why-the-twin-did-not-rest-with-storage) | p50 7.5, p99 28 | |
| [`half-million`](the-twin-rests-in-a-storm.md#what-is-left) | a p99 of seconds, as for `solo` | 10: **missed**. The primary's main loop is full |

Without work for each request, more cores raise no rate. This is `curve-cores --storage none --cards 1048576 --connections 10000`, on a busy host: 9 s were stolen from its last lab.
A 0 means that the first step, 100,000 requests/s, already had a p99 over 10: 27 on four cores, and 21 on eight.

![The highest rate at a p99 of 10 ms: 200,000 requests/s on one and two cores, and under 100,000 on four and eight](images/rate-by-cores.svg)

## Churn, overload and crowded hosts

These are without storage, unless they say otherwise.

| | measured | target |
|---|---|---|
| [`churn-local`](a-loop-notes-each-page-once.md#figures): 500 MiB/s | p99 5.8, 9.2, 9.0. Seconds on a slow host, or with storage | 5: **missed**. The guest's core is nearly full |
| `curve-churn`, up to 2,000 MiB/s | It failed, since clients waited for over 4 s. So there is no plot | **missed** |
| [`orderly`](a-backlog-waits-in-one-queue.md): 1.2 and 2 times the limit | No second served less than that limit | 90% of it: met |
| [`crowded`](a-backlog-waits-in-one-queue.md) | p99 55, where `solo` has 33. With that churn, 15 s | three times `solo`'s: met without churn |
| [`jvm-handshakes`](a-backlog-waits-in-one-queue.md) | The other connections' median is 33, and 32 in `solo` | 5: **missed**, even without a backup |

## Faults and changes

Nothing was reset or lost in these. With a spare, nothing was released alone.

| | measured | target |
|---|---|---|
| `spare-failover` | Stalls of 748 and 1,391, with 25 s stolen. | 400: **missed**. Output waits for the spare |
| the same with `--storage none --both-hear --timing fast` | 312 and 367, with 13 s stolen | 100: **missed**, likewise |
| [one fault beside a warm spare](the-closing-checks.md#the-main-load), on `d9eda699` | 630 to 1,290 in six runs with up to 4% stolen, and 2,630 in one with 6% | 2,000: **missed** once |
| `power-cut` | Serving 10.5 s after the power's return, and protected after 12.1 | 15 s and 30: met |
| `deploy`, on `2f9cb119` | Clients waited for up to 711 and 636, with 5 s stolen | 500: **missed**. A backlog follows the deploy's own 473 and 360 |
| a build that exits, and one that hangs, in that run | Rolled back after 1,177 and 1,342. Clients waited for up to **2,326** and **2,544**. Three more runs' longest waits were 2,184, 2,272 and 2,514 | a rollback in 2 s: met. No stall over 2 s: **missed** |
| `upgrade` of the spare, the backup and the primary | 28, 313 and 222 | 100: **missed**. Output waits until the spare has joined |

## Transfers and other servers

| | measured | target |
|---|---|---|
| `bulk --client-rtt 40` | 58 MB/s up and 36 down, and in another run 57 and 32. [Linux](bulk-transfers-on-long-paths.md#figures) has 69 and 66 | half of Linux's: met, but **missed** by one download |
| the same with `--client-loss 1` | 27 up and 23 down. Linux has 31 and 35 | met |
| [`bulk-beside --storage none`](bulk-transfers-on-long-paths.md#figures) | p99 21 to 39, before a near download's buffer was bounded | 5: **not shown** |
| [`redis`, `memcached`, `jvm`](real-servers-against-their-bare-rates.md), without storage | 98%, 114% and 110% of the bare rate, with a client that may not fill the bare server. nginx has no figure | 85%: **not shown** |

Tight networks were last measured [before there was storage](runs-before-storage.md).

## What each benchmark does

| name | is | its own figures |
|---|---|---|
| `main`, `uniform` | 40,000 connections, 60,000 requests/s, 16,777,216 cards and 0.1% of answers truly different. Of the requests, 2% are pipelined, 0.5% split and 0.1% large. With skewed cards, and without. | Checkpoints, and their mean pause and wait. |
| `stages` | `main`, while each thread of the machines is looked at 50 times a second. | p50 and p99 of [each stage](../docs/monitoring.md#what-answers-wait-for), as the medians of what the status said. For each kind of thread, the per cent of one core that it spent in its program, in the kernel, waiting for a core, and waiting for a disk. Spinning counts as the first two, so see `busy` as well. |
| `periodic` | The same in periodic mode, as a baseline. | The same. |
| `far` | 2 ms between the machines. Targets: p99 3.5 ms, p99.9 8 ms, no change of epoch, and 450 bytes a request on the link. | The same. |
| `stored` | `far`, with `--fill`. Target: p99 5 ms. | The bytes written to the primary's disk for each request, its compactions, and the store's size. |
| `power-cut` | The same, with every machine and etcd losing power. Targets: serving 15 s after it returns, and protected after 30. Long stalls are no failure here. | Those two times. |
| `rewind` | With 1 GiB of cards: three loads, a power cut, and then a [rewind](../docs/going-back.md) to the end of each load. Another load checks the cards of that moment. Target: a rewind takes at most twice as long as the return from the power cut. | Those times. |
| `tight` | `far`, with `--machine-pps 200000`. Targets: p99 10 ms, and no change of epoch. | As `main`. |
| `tight-failover` | `tight`, with the primary killed and restarted, and later the backup. Targets: no stall over 1 s, protection within 35 s, and one epoch for each fault. | As `failover`. |
| `congested` | `tight`, with only 110,000 packets/s from second 10 to 20. It fails unless the status says `congested` then, and no longer at the end. Long stalls are no failure here. | The rate served, and the share of that time in which the status said so. How long afterwards p99 was normal, as for a storm. |
| `slow-path` | `far`, but three times for 1.5 s, the path from a quarter of the clients carries only 11,000 of their 28,000 packets/s, and then 33,000. | |
| `backlog` | `solo` at 190,000 packets/s, with the guest paused for 0.4 s. | How long afterwards p99 was normal. |
| `identical` | No real differences, for 10 million responses. | Miscompares, forced checkpoints. |
| `storm-1`, `storm-10` | 1% or 10% differ, in the middle third of the run. | The rate served and p99 during the storm. How long after it p99 was normal for half a second: within twice, or 1 ms of, what it was before. |
| `storm-bursts`, `storm-busy-cards`, `storm-races` | 10% differ: in five bursts, on the four busiest cards, or at `--inject all`. | The same. |
| `late-backup` | A 5 ms round trip on the link, and no real differences. | Forced checkpoints. |
| `frozen-backup` | The backup's processes stopped for 50 ms, five times. | How long each freeze really was. |
| `slow-backup` | The backup's guest shares one core with nine busy loops, also after it rejoins. | The time until it was dropped. |
| `slow-primary`, `slow-primary-1`, `slow-primary-10` | From second 15 to 30, the primary's guest runs for 5% of the time; for 1% at 20,000 requests/s; for 10% at 40,000. It fails unless the backup takes over. | How often the primary changed, how soon it first did, and the time from second 30 to protection. |
| `slow-pair` | Both guests run for 20% of that time. Target: at most one change of primary. Long stalls are no failure here. | The same. |
| `orderly` | Finds the pair's limit, and offers 1.2 and then 2 times that, for 10 s each. | For each: the worst second's shortfall from the limit. And the longest wait and the time to drain, as multiples of a single queue's. |
| `crowded` | Five minutes with both machines under [the fault](../docs/testing/lab.md#faults) `crowd`. | |
| `overload` | Finds the most that the pair can serve, and offers twice that for 3 s. Long stalls are no failure here. | The rates offered and served, the most bytes held, the growth in memory, and the generator's own lag at p99. |
| `cores`, `cores-failover` | `--threads 6 --work 32 --cores 6`, which wants 32 cores for the lab; and the same with the primary killed. Their longest stall is that of the closing inquiries, which cost 45 µs each. | Miscompares and checkpoints a second. For the second, as for `failover`. |
| `cores-rate`, `cores-rate-failover` | 250,000 requests/s, with `--threads 4 --cores 4`; and the same with the primary killed. | As `cores` and `cores-failover`. |
| `half-million`, `half-million-failover` | The same two at 500,000 requests/s. | The same. |
| `sale`, `sale-failover` | The sale load: 100,000 connections and 150,000 requests/s, on 16 GiB of filled cards, with `--threads 12 --work 32 --cores 12`, 2 ms apart. It needs 32 cores and about 80 GiB of memory. | The same. |
| `curve-cores` | With 1, 2, 4 and 8 cores and as many threads, raises the rate every 3 s until p99 passes 10 ms or the backup is lost. | The highest rate that held for each, and `curve.svg`. |
| `churn-shared-resync`, `churn-local-resync` | The next two, with the backup killed and restarted. Target: p99 25 ms, also during the resync. | As `failover`. |
| `churn-shared`, `churn-local` | The guest rewrites 500 MiB/s. Target: p99 5 ms. | If the pair was ever unprotected, the primary's note. The end of its log. |
| `thin-link`, `thin-link-churn-shared`, `thin-link-churn-local` | A link of 2000 Mbit/s, without and with churn. | The same. |
| `failover` | The primary and the backup killed, then each paused, then each cut off. Each fault is undone after 2.2 s. | p99 before the first. For each: the longest stall and the changes of epoch until the next, the time from undoing to protection, and p99 and the link's megabytes in that time, mirrored input included. |
| `unnoticed`, `unnoticed-far` | `--both-hear --timing fast`, with 20 new connections a second. The primary is killed, paused and cut off, and then the backup is killed. The second is 2 ms apart. Targets: no stall over 50 ms, dials included; protection within 12 s; one epoch for each fault. | As `failover`, and the longest dial. |
| `unnoticed-guest` | The same, but the primary's guest alone dies, and then hangs. | The same. |
| `warm-spare` | `--fill --spares 1 --link-mbit 2000`. Once the spare is warm the primary is killed, and the next one 2 s later. Then both are restarted, empty. | The time from the load's start until the spare is warm, from the first kill until protection, and for the cold resync. p99 while the spare warms, and once it is warm. |
| `spare-failover` | `--fill --spares 1`. The primary and the backup are killed in turn, `--faults` times, each once the spare is warm. | Each kill's longest stall, and the bytes that were released alone. |
| `bulk` | One connection uploads for 6 s, and another downloads. Give `--client-rtt` and `--client-loss`, and compare with `--mode kernel`. | MB/s each way, slow start included |
| `bulk-beside` | The main load for 6 s alone, and for 6 s beside one download at full speed. | The download's MB/s, and the load's p99 in each half |
| `volume`, `volume-stored`, `volume-server` | 1 GiB is written to a volume and read, and 100,000 names are made, listed and looked at: through the backup's [mount](../docs/mount.md) beside the main load, or by a server that has no other load. `volume` has no storage, and `volume-stored` only 16 MiB and 100 names. | The seconds of each step, and the main load's p99 meanwhile |
| `upgrade` | `--spares 1`. The spare, the backup and the primary are [upgraded](../docs/upgrading.md) in turn, to a stand-in for the next release. | The longest wait that clients had at each, and the bytes that were released alone. |
| `deploy` | `--fill --spares 1`. Deploys of a build that exits, one that hangs, the same authorizer, and one with other addresses, libc, runtime and cores. Then the primary is killed. | The longest wait that clients had at each, and the bytes that were released alone. |
| `far-spare`, `tight-spare` | `far` and `tight`, with a spare that is warm. | The feed's bytes for each request, and the share of the time that the spare was warm. |
| `resync`, `resync-far` | The backup killed and restarted three times; and the same 2 ms apart, at 2000 Mbit/s. The cards are mostly zeros, so a full guest of their size takes longer. | As `failover`. |
| `switchover` | Twenty planned switchovers (`--faults N`), 0.7 s apart. It fails if there is any other change of epoch. | The worst and the median of the longest waits that clients had around each, and the longest stall that the command printed. |
| `endurance` | Thirty minutes. | |
| `endurance-fast` | Thirty minutes with `--both-hear --timing fast`, and 20 new connections a second. It misses if the epoch changes. | the longest silence between the replicas |
| `redial` | Half the connections redial every 2 s, until there have been a million (`--dials`). The primary fails after every 8 s (`--seconds`) of protection. It fails unless the tables end empty. | Both machines' memory together, before each fault. |
| `headroom`, `idle` | 100,000 connections at 150,000 requests/s. 40,000 without requests. | Each machine's cores. `extra_mib`: the larger machine's memory beyond two copies of the authorizer's tables, so the guest's connections count against it. |
| `curve-load`, `max-rate` | Raises the rate every 3 s until p99 passes 20 ms, with 40,000 or 100,000 connections. Long stalls are no failure here. | The highest rate that held, each step's p99, and `curve.svg`. |
| `curve-churn` | Local churn of 125 to 2,000 MiB/s, or up to `--churn`. `--churn-from shared` gives the other kind. The last step may be too much to give any figures, so try `--churn 1000`. | Each one's p99 and share of time protected, and `curve.svg`. |
| `curve-size` | Guests with 64 MiB to 4 GiB of cards. | Each one's p99, and `curve.svg`. |
| `keepalived`, `keepalived-fast` | Two bare servers behind keepalived, which advertises every 1 s or 10 ms, with as many connections as a process may open. Latency is from a load without faults. The primary is killed under a second load. | Connections lost, and the longest time in which no new one was served. |
| `nginx`, `nginx-handshakes` | nginx serves HTTPS to wrk, on kept connections or a new one for each request: bare, solo and protected. | For each: requests a second, and p99. Miscompares a second. |
| `nginx-gateway`, `haproxy-gateway` | 1,000 clients, each with a link to an unreplicated authorizer. The rate rises by 10,000 until twice running p99 passes 20 ms or the backup is dropped. | The same, at the last rate that held, or else the first. |
| `postgresql-faults` | 100 random single faults, while pgbench keeps 50 connections. The tables must hold exactly the transactions that were confirmed. |
| `memcached-faults`, `jvm-faults` | A switchover and all 27 single faults, on four cores at `--inject all`, while 50 connections race for 100 counters. The JVM collects and checks its heap after each. | The longest stall, and the longest time until protected. |
| `jvm-handshakes` | 2,400 TLS handshakes with a young Java server, 64 at a time, beside ten steady connections, on four cores: bare, solo and protected. | For each: handshakes a second, and the steady connections' median and longest wait. |
| `jvm-collections` | Ten full collections under load, on four cores: bare, solo and protected. | For each: the median collection, and the clients' longest stall. |
| `fleet` | Ten pairs and two spares, each pair with 1,000 connections and 2,000 requests/s. Once the spares are warm, `pair1`'s primary is killed for good. It fails if another pair changes epoch. | The time until all are protected. The other pairs' p99 before that time, during it and after it, and their longest stall in it. The usual figures are `pair1`'s. |
| `soak` | 200 random single faults in a row (`--faults N`, `--fault-seed N`), each undone, under 2,000 connections at `--inject all`. It takes about ten minutes. | The spread of the stalls and of the time until protected, by kind of fault. |
