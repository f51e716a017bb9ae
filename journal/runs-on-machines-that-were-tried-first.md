# Runs on machines that were tried first

> **Superseded.** These are of the design in which the primary released. [Later runs](runs-on-machines-as-they-came.md) took machines as they came.

In 57 faults at the main load, no connection was reset, no answer was wrong, and the longest stall was 0.7 s. Ten pairs carried
600,000 requests/s, and lost a machine without the other nine noticing. On the best two machines a pair's p99 was 8 to 11 ms, where a server
without a backup gave 3 to 4 and periodic checkpoints 20 to 28. On two others it missed its target.

**These machines were tried first, and 18 of 40 were turned down.** On one of those, [stalls reached 5.8 s](when-the-network-is-full.md).

Figures are of commit `6fdb63f`, which came before TCP timestamps and the two-pass join. Times are in ms unless named otherwise.

## The machines

Rented virtual machines with AMD EPYC processors and Linux 7.3: 8 cores for each replica, 2 for each member of etcd, and
four of 3 cores for a pair's clients. Their network is routed, so the service was reached over
[an overlay](../docs/deployment.md#3-the-network), with each client machine as its own router. From one, the round trip was 1.3 ms and a stream carried 1.9 Gbit/s.

**That network is itself tunnelled, by one thread on each machine's own cores.** The main load's 170,000 packets a second
keep that thread about 90% busy on the primary, even without a backup. The hosts also had other tenants, who took up to a fifth of
a machine's time, changing by the minute. So these figures are mostly the network's and the hosts', and say little about
[Abreast's own cost](../docs/performance.md).

Each of 40 machines first ran `solo` for 20 s at 75,000 requests/s, a quarter more than a pair's share. We kept the 22 whose p99 was 8 to 241 ms.
The other 18 gave 0.4 to 14 s, with no replication at all. The fleet had those 22. The faults had the best three, and five more to destroy.
Clients' and etcd's machines were not tried.

The main load is 40,000 connections, 60,000 requests/s, 16,777,216 cards, 0.1% of answers truly different, and
`inject = "stack"`. Each client machine had a quarter of each, skewed within its quarter. Every answer was checked.
`service.max_frames_per_s` was 100,000, and other settings were the defaults.

## Latency

Three rounds of the modes, 30 s each, in changing order. The target is a p99 within four round trips and 5 ms of `solo`'s.

**On the best two machines it was met in each round,** with 4.9, 6.9 and 6.4 more where 9.4 is allowed. They were 1.1 ms apart (p99 1.5), and one stream carried 1.4 Gbit/s.

| | p50 | p99 | p99.9 | the primary sends, Mbit/s | busy cores: primary, backup |
|---|---|---|---|---|---|
| `solo` | 1.4, 1.4, 1.4 | 3.4, 4.0, 3.4 | 5.6, 6.5, 5.7 | 100 | 5.4 |
| `lockstep` | 4.6, 5.6, 4.8 | 8.3, 10.9, 9.8 | 11, 18, 14 | 410 | 4.8, 2.9 |
| `lockstep`, not paced | 4.7, 5.7, 5.3 | 8.9, 11.5, 696 | 11, 15, 1,384 | 410 | 4.7, 3.1 |
| `periodic` | 10.2, 11.9, 9.3 | 21.4, 27.7, 19.8 | 31, 41, 31 | 320 | 4.4, 1.5 |

In the third round without pacing, [almost nothing reached one client machine for a second](when-the-network-is-full.md#silences). The other three had a p99 of 35 to 46.

**On the fourth and fifth best, which were run first, it was missed in two rounds of three.** They were 1.8 ms apart (p99 4.8), which allows 12.2 more, and one stream carried 1.8 Gbit/s.

| | p50 | p99 | p99.9 | taken by the host, %: primary / backup |
|---|---|---|---|---|
| `solo` | 1.7, 1.8, 3.0 | 5.1, 4.8, 10.4 | 8.3, 8.2, 16 | 0, 0, 9 |
| `lockstep` | 9.6, 7.5, 9.3 | **164, 26.3,** 21.1 | 255, 40, 32 | 0 / 20, 4 / 1, 7 / 3 |
| `periodic` | 12.5, 10.9, 13.8 | 39.8, 23.3, 34.1 | 58, 32, 50 | 0 / 7, 0 / 1, 1 / 1 |

A pair waits whenever either host is busy elsewhere. On the best two, the hosts took at most 1% of the primary's time and 5% of the backup's.

Cores are as each machine counted them, with its tunnel and spinning. The client machines counted 1.0 to 1.3 of their 3, and members of etcd under 0.3.
Measured from outside, with the host's work for them, the primary used 84% of its cores and the client machines 70%. Each replica had 9 GiB of memory in use.

## Faults

One run of 21 minutes at the main load: 85,219,176 answers, none wrong, no reset, and no needless change of epoch.
Faults were undone after 4 s, but the spare had by then begun to take the place. A stall is the longest wait of any request until the next fault, or for 19 s.
Protection is counted from the fault.

| | primary: longest stall | protected after, s | backup: longest stall | protected after, s | a member of etcd: longest stall |
|---|---|---|---|---|---|
| loses power | 440, 427, 453 | 7.7, 8.3, 7.5 | 130, 161, 139 | 7.0, 6.9, 7.3 | 73, 31, 47 |
| is destroyed | 421, 443, 410 | 9.1, 9.8, 8.6 | 168, 170, 161 | 8.2, 8.6, 7.5 | 39, 27, 42 |
| is frozen and woken | 407, 413, 409 | 6.6, 5.4, 6.2 | 154, 167, 230 | 4.7, 5.4, 4.6 | 39, 25, 29 |
| is cut off | 421, 428, 403 | 5.5, 5.8, 5.5 | 165, 170, 142 | 5.4, 4.9, 5.5 | 33, 34, 38 |
| is not heard | 414, 254, 440 | 6.6, 5.5, 6.2 | 158, 168, 326 | 5.0, 6.0, 5.4 | 46, 35, 32 |
| hears nothing | 535, 672, 713 | 5.7, 6.2, 5.7 | 128, 176, 188 | 6.2, 6.5, 6.2 | 30, 47, 42 |

- Each member of etcd was struck in turn, and the pair stayed protected. One that was destroyed was replaced before the next.
- **With 1% loss** each way between the replicas for a minute: p50 13.3, p99 37, longest stall 207, and no change of epoch.
- Before each primary was destroyed, a switchover gave that role to the machine that was to go. No request waited over 55 for those.

[Earlier runs missed the 2 s](when-the-network-is-full.md). They lacked some of the fixes below, and their machines had not been tried in this way.

## A fleet

Ten pairs with 4 GiB each, two spares, one etcd cluster, and 40 client machines with 400,000 connections and 600,000 requests/s, in one run of 2 minutes:
94,771,710 answers, none wrong, no reset. Half way, a primary was destroyed. Its clients stalled for 493, and a spare had restored protection after 10.5 s.

| p99 over 15 s, from | -60 s | -45 | -30 | -15 | **the fault** | +15 | +30 | +45 |
|---|---|---|---|---|---|---|---|---|
| the other nine together | 19.7 | 24.2 | 38.8 | 18.6 | **20.2** | 21.2 | 19.5 | 29.1 |
| pair 1 | 9.6 | 9.1 | 9.4 | 9.4 | **10.1** | 9.3 | 9.4 | 11.5 |
| pair 2 | 8.6 | 8.3 | 9.6 | 11.7 | **9.2** | 9.2 | 8.1 | 8.5 |
| pair 3 | 21.2 | 20.7 | 20.2 | 21.0 | **27.3** | 23.3 | 22.9 | 28.8 |
| pair 4 | 11.9 | 12.6 | 34.3 | 11.1 | **11.0** | 13.3 | 13.0 | 10.7 |
| pair 5 | 12.4 | 11.9 | 12.5 | 13.3 | **14.1** | 12.2 | 11.8 | 11.7 |
| pair 6 | 15.0 | 12.6 | 14.6 | 15.6 | **17.4** | 12.1 | 13.1 | 20.1 |
| pair 7 | 18.1 | 16.6 | 11.7 | 10.7 | **9.0** | 12.6 | 10.4 | 12.5 |
| pair 8 | 15.7 | 18.1 | 18.1 | 20.3 | **18.9** | 24.1 | 18.5 | 26.0 |
| pair 9 | 29.4 | 67.1 | 79.2 | 25.4 | **20.2** | 29.4 | 29.1 | 53.0 |
| the pair that was struck | 20.2 | 11.0 | 12.9 | 52.7 | **700** | 27.7 | 65.0 | 18.6 |

- At the fault, four pairs' p99 rose and five fell, by about as much as they move anyway. Pair 3's two highest came while its primary's host took 9 or 10% of its time, and otherwise 3 or 4.
  None of the nine changed epoch, and no request of theirs waited over 184.
- **The longest stall was 1.8 s,** 3 s after the fault. For one second, almost nothing reached one of the struck pair's four client machines. [That network does so now and then](when-the-network-is-full.md#silences).
- That pair later dropped its new backup needlessly, when packets between them were held up. Clients waited about 0.2 s, and the backup was back in 3.8 s.

## What they turned up

| found | done | held on one machine by |
|---|---|---|
| The network can't move an address, and a VXLAN's packets are smaller | [An overlay, and an MSS that follows it](an-overlay-for-routed-networks.md) | `RoutedNetwork` in [test_separate_machines.py](../tests/system/test_separate_machines.py) |
| Their processors were not the builder's | [Masking](unlike-processors.md) | `UnlikeProcessors`, and [processor_test.cc](../tests/guest/processor_test.cc) |
| The link's small packets filled the network | [Input gathers](gathering-input.md) | `SlowLink` |
| Deltas took 480 Mbit/s | [Words, not lines](sending-words-not-lines.md) | [restorer_test.cc](../src/protocol/checkpoint/restorer_test.cc) |
| A primary that heard nothing was replaced late | [Heartbeats say so](a-primary-that-cannot-hear.md) | `cut inbound` among [the single faults](../tests/system/test_faults_single.py), and [node_test.cc](../src/protocol/roles/node_test.cc) |
| Held answers overflowed a queue when released | [A setting paces them](pacing-a-release.md) | `PacedPort` in [packet_port_test.cc](../src/io/packet/packet_port_test.cc) |
| The copy to a spare crowded clients out | [It gives way](a-copy-that-gives-way.md) | `SlowLink` |
| An answer that was lost twice waited 1.7 s | [Repeats before backing off](when-the-network-is-full.md#repeating-a-lone-answer) | [tcp_test.cc](../tests/guest/tcp_test.cc) |
| Faulting memory in silenced the primary | [Without the lock](a-lock-that-silenced-the-primary.md) | [populator_test.cc](../src/io/dirty/populator_test.cc) |

[The walk-through](../docs/deployment.md) was followed on them twice at `ada1e28`, in its routed form. They had neither systemd nor
a package source, so `abreast run` and etcd were started by hand, and the package's libraries copied. A flat network and a
separate router have been tried only in the lab.
