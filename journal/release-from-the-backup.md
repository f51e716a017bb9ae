# The backup compares and releases

**Problem.** At `4a87159` the main load's p99 was 0.2 ms in a lab, and 28 to 123 ms on separate machines. The primary's one network carried everything:
114,000 packets a second from clients, 58,000 to them, and the link on top. Its network thread was over 80% busy while the backup's was under 30%. And a request made four trips:
to the primary, to the backup, back, and to the client.

**Options.** Both were built on the [compact link](header-compression.md), and with the same [deltas](deltas-are-deferred-and-compressed.md).

1. **The primary releases,** as before: `ade6927`. The backup sends its guest's output back.
2. **The backup releases,** as the tail of a chain does: `f7efe6b`. The primary streams its input and its own output one way. Only progress, requests for checkpoints and heartbeats come back.

`./run bench far` (the main load, 2 ms apart), alternately on one idle EPYC machine, 60 s each. The second is `0054cf7`. Times are in ms.

| | p50 | p99 | p99.9 | link bytes a request | packets/s: primary, backup | cores: primary, backup |
|---|---|---|---|---|---|---|
| primary releases | 3.29, 3.34, 3.29 | 5.73, 5.50, 5.67 | 8.2, 8.1, 8.3 | 385 | 183,000, 17,500 | 3.4, 2.2 |
| backup releases | 2.06, 2.08, 2.05 | 4.62, 4.62, 4.36 | 7.6, 7.1, 6.4 | 382 | 126,000, 78,000 | 2.1, 3.5 |

On one set of separate machines, 1.3 ms apart, 60 s each and in this order:

| | p50 | p99 | the primary's network thread | stolen from the primary, cores |
|---|---|---|---|---|
| backup releases | 5.9 | 21.6 | 75% | 0.47 |
| `solo` | 2.5 | 11.1 | 83% | 0.34 |
| primary releases | 6.0 | 14.8 | 86% | 0.07 |
| `4a87159` | 8.0 | 40.4 | 86% | 0.59 |
| backup releases | 7.0 | 35.4 | 76% | 1.01 |
| primary releases | 8.3 | 40.9 | 84% | 0.60 |

**Those runs don't tell the two apart.** p99 followed the time that the host stole, and ten minutes later `solo` itself had 37.

**Choice.** The backup releases. It saves one trip, as the lab shows, and it leaves the busier machine with fewer packets than `solo` needs (126,000 against 172,000).
So a pair now fits any network that carries the load alone, with room for a resync. The other design needs 6% more than `solo` before any fault. The price is that the backup must reach clients all the time,
and that its death now loses frames, as the primary's did.

## What had to be decided with it

**Who has the table of connections.** Handing it over at each change took a protocol of its own, in rounds. Now both replicas keep one. The primary's follows its own streams and sends nothing.
So a switchover moves no table, and a joiner gets the whole of it once, at its first cut: 3 MB for 40,000 connections.

**What the primary sends when the backup dies.** It can't know what had left. It keeps what the backup has not yet reported on, and has its guest send again all that is unacknowledged, as at a takeover.
It releases only after that, or each answer would leave twice. Keeping an exact account instead would still have missed the frames in the dead machine's queue.

**One machine releases at a time.** Leases now go both ways, each counted from when its holder sent the message that is answered. A primary takes its backup's lease back, or waits it out, before it swaps the record.
Safety doesn't need that: the backup only ever sends bytes that the primary has produced.

**A backup that can't reach clients.** Dropping it would have been simplest, and would leave the state on one machine. So it stays, and its segments make a detour by way of the primary. The pair is not `protected` meanwhile.

**Skipping input is gone.** It let a backup that was behind jump to a checkpoint, and had never shown a gain in p99. A backup that releases must also have compared what it skips.
It was not measured again before it went.

## What went wrong

- The first version sent a detour while the backup was still untested. The primary has no lease while it enrols a backup, so those were lost. The simulator found it as a gap in a stream.
  Waiting for the test before the first cut then hung every join under `when_alone = "pause"`, where the primary can't answer a probe.
- A new backup reported its progress before the other replica had finished becoming the primary, which took that for nonsense. Only a system test with `verify = true` was slow enough to show it.
- A run of duplicate ACKs did not count as a repeat, so a backup with a stale next hop never searched for the new one.
- An independent review found seven more, among them a resend that could follow a switchover's last cut, and RSTs that were lost at a joiner's first cut.
- We expected p50 to be the one-way delay and little more. It was a whole millisecond more. A trace of each batch gave, in the median: 0.47 ms for the first packet to gather, 0.13 in each guest, and 0.1 on each crossing of the link beyond its delay.

## What the audit found

The audit's capture judges who sends, and it found three places where the change of releaser was not clean. None gave a wrong byte.

| found | cause | now |
|---|---|---|
| A backup cut off from clients stalled them for 6.7 s. | Its detour filled the link, which made the primary unsure of the gateway. The backup then asked the primary instead, and took its answer for the clients'. | A finding of being cut off stands while the primary is unsure. The same fault stalled for 0.8 s once a crowding detour also cost the backup its place. |
| At a join, both machines sent new bytes for 1 to 3 ms. | The primary's sending threads still had frames. | The joiner's lease waits for them. |
| At the end of a detour, both did for 25 ms. | Segments were still on their way round. | The backup holds new output for one timeout. Counting the segments would be exact, but one that was never counted would hold output for ever. |

The simulator found a fourth. The first batch after a switchover could overtake the new backup's lease, so a repeat that the guest's timer sent in it was lost, and the timer doubled.
That batch now waits for the lease, which costs a switchover one more round trip.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### One machine

[`Loop`](../src/daemon/loop/loop.h) hands events and the time to [`Node`](../src/protocol/roles/node.h), which is the whole protocol and reaches the world only through [`Environment`](../src/protocol/environment/environment.h).
So [the simulator](../docs/testing/simulator.md) runs the very code that serves. A node has one role at a time, and what outlives a role is in [`Replica`](../src/protocol/roles/role.h).

| role | its parts |
|---|---|
| [`Spare`](../src/protocol/roles/spare.h) | Has no state in memory. Reads the record, and dials a primary that has no backup. Until then it is [kept warm](../docs/internals/checkpoints.md#a-warm-spare). If no replica lives, its [`Recovery`](../src/protocol/roles/recovery.h) brings the service back [from the disk](../docs/internals/storage.md). |
| [`Primary`](../src/protocol/roles/primary.h) | [`Batcher`](../src/protocol/datapath/batcher.h) numbers input, [`ReplicationStream`](../src/protocol/datapath/replication_stream.h) sends it on, [`Checkpointer`](../src/protocol/datapath/checkpointer.h) cuts checkpoints, [`Peer`](../src/protocol/link/peer.h) sends heartbeats, [`Controller`](../src/protocol/flow/controller.h) handles overload. |
| [`Backup`](../src/protocol/roles/backup.h) | [`Releaser`](../src/protocol/datapath/releaser.h) compares and releases, [`Installer`](../src/protocol/datapath/installer.h) installs checkpoints. |
| [`Standby`](../src/protocol/roles/standby.h) | Has been put out, and [keeps its guest](../docs/internals/failover.md#the-loser) until the record has a backup again. |
| [`Keeper`](../src/protocol/roles/keeper.h) | Runs no guest. It has [a seat](../docs/internals/failover.md#seats), and holds commits when [asked to](../docs/internals/failover.md#keepers). |
| primary and backup | [`Guest`](../src/protocol/datapath/guest.h) feeds the guest, [`Comparator`](../src/protocol/lockstep/comparator.h) has the table of connections, [`Egress`](../src/protocol/egress/egress.h) makes frames, [`ArbiterSession`](../src/protocol/seats/arbiter_session.h) reads and swaps the record. |

`Primary` is in five files. `Backup` has the same but for the storage file.

| file | holds |
|---|---|
| `primary.cc` | the data path: input, cuts, confirmations and release |
| `primary_authority.cc` | the record, and who may release until when |
| `primary_health.cc` | the probes of [`HealthMonitor`](../src/protocol/health/monitor.h), and what follows from them |
| `primary_storage.cc` | checkpoints for the disks and a keeper, and the clearance of output |
| `primary_deploy.cc` | the steps of a deploy |

[`PartnerStage`](../src/protocol/roles/partner_stage.h) names how far a primary has come with its partner, and `Primary::check_stage` asserts it in each round.

| threads | job |
|---|---|
| 1 | the main loop |
| 1, and 3 helpers | mirrors the image. The helpers take large jobs, and small ones too once the thread is busy |
| up to 8 | hand frames to the kernel: [as many as the load needs](the-main-loops-costs.md) |
| up to 6 | fault memory in ahead of a resync |
| 1 on a backup | feeds a warm spare |
| 1 each, with storage | write the store, the input log, the store's [blanks](../docs/internals/store-format.md#compaction) and its restore points. The store's, like the senders, [spins between commits that come close together](../src/base/vigil.h) |
| 1 for each log | writes it. Nothing waits for these |
| the rest | mostly sleep: for etcd, the watch for [missed writes](../docs/internals/checkpoints.md#missed-writes), TLS handshakes, the admin socket, HTTP, signals, renewed files, a replaced interface, the machine's memory, the kept record, deploys and the watchdog |

The link is [seven TLS connections](../src/io/link/peer_link.h), so that nothing urgent queues behind bulk: `control` for heartbeats, `stream` for input and output,
and `bulk` and four parallel streams for the image. [messages.h](../src/protocol/link/messages.h) has all that is said on `control` and `stream`.

The image is a sparse file of 16 TiB, whatever the settings, and the server's addresses map straight onto it. Everything that tracks or copies it visits only
[the pages that exist](a-sparse-image-counted-by-its-pages.md).

### A request

On the primary:

1. [`Intake`](../src/daemon/loop/intake.h) reads frames from the packet port, and [`Ingress`](../src/protocol/wire/ingress.h) makes whole TCP segments of them. If the backup is far away or the load is high, frames first
   [gather](gathering-input.md) for a moment. While `Primary::takes_input` is false they stay unread, which is the backpressure.
   A backlog, and what the port has no room for, [waits in `InputQueue`](input-outlasts-an-outage.md).
2. `Node::on_frame` hands each segment to `Primary::on_packet`, and `Batcher` puts it in a numbered, time-stamped batch. `Primary::issue_batch` feeds that to the guest and to `ReplicationStream`,
   whose [`InputEncoder`](../src/protocol/flow/input_codec.h) sends [each header as a difference](header-compression.md).

On both machines:

3. `Guest` passes the batch through the [`Rewriter`](../src/protocol/lockstep/rewriter.h), which turns the client's ACK number and SACK blocks into this guest's, and into the guest's ring.
4. [The runtime](../src/guest/threads/scheduler.h) [gives its TCP the packets](../src/guest/tcp/input.cc) and lets the server run until it blocks. Its clock is the batch's stamp,
   and `getrandom` is a stream keyed by the connection, so twins nearly always write the same bytes.
5. The guest's packets come back through the rewriter as [`Report`](../src/protocol/lockstep/report.h)s, in the clients' sequence numbers. `Primary::on_guest_output` streams the primary's to the backup.

On the backup:

6. `Releaser` gives both guests' reports to `Comparator`. That finds the [`Connection`](../src/protocol/lockstep/connection.h), which compares the two streams by position.
   What both produced is cut into new segments, with the lesser ACK and window, and the SACK blocks that both hold.
7. With [storage](../docs/internals/storage.md), the segments first wait for the disks. `Egress` builds the frames, provided that the backup has [a lease](../docs/internals/failover.md#leases). They leave from the backup's own MAC address, to the neighbour that [`NextHops`](../src/protocol/egress/next_hops.h) chooses,
   at the pace that [`Pacer`](../src/protocol/flow/pacer.h) sets.
8. `Backup::report_progress` tells the primary how far the guest has got, at most once a millisecond. No answer waits for that.

The primary's comparator follows the primary's own streams, and its [`Outflow`](../src/protocol/egress/outflow.h) discards what it releases. So either machine has the table that it would need to
release alone. [The journal](release-from-the-backup.md) says why the backup releases.

A backup that can't reach the clients sends its segments by way of the primary (`Backup::detour`), and the guests send again what was lost. Any of three probes starts such a *detour*:

| probe | finds that |
|---|---|
| [`GatewayProbe`](../src/protocol/health/gateway_probe.h) | the gateway doesn't answer the backup's ARP |
| [`DeliveryProbe`](../src/protocol/health/delivery_probe.h) | after the guest has sent something again, [no client hears the backup](some-client-must-hear-the-backup.md). ARP can pass where the service's frames don't |
| [`PathProbe`](../src/protocol/health/path_probe.h) | a client answers the primary's pings, and not the backup's |

If the network has no room for the detour, the backup is dropped. When a detour ends, the backup holds new output until the primary says that the last detoured frame has left.
