# One controller of lag and load

**Problem.** Each overload that we had met had got a rule of its own: a debt of lag in the peer, a deadline in the checkpointer, a throttle for an image that outran the link, a detector of crowding, a policy for spacing,
an allowance for skipping, a count of unanswered probes. Four of them could drop a backup, and none knew why the others had fired. The [lab's benchmarks](one-queue-for-each-machine.md) showed what that cost at `4a87159`:

| | `4a87159` | with the controller |
|---|---|---|
| `tight-failover`: 200,000 packets/s, the primary killed and then the backup | five epochs for two faults | one epoch each; stalls of 262 and 137 ms |
| `slow-primary-1`: the primary's guest gets 1% of a core | a stall of 30 s, and no takeover | it yields after 0.6 s; a stall of 817 ms |
| `backlog`: `solo` at 190,000 packets/s, paused for 0.4 s | a stall of 2.6 s | 1.2 s, and normal after 4.0 s |

Single runs on a busy machine. The first row owes much to [releasing from the backup](release-from-the-backup.md). [performance.md](../docs/performance.md) has the figures that count.

**Choice.** One signal, the delay that clients see, and one ladder: [controller.h](../src/protocol/flow/controller.h). Its numbers are in [tuning.h](../src/protocol/flow/tuning.h).
The lower steps need no cause, since they help whatever it is. The decisions were about the upper ones. They differ in what can go wrong, so the losers were not built.

**Telling a slow primary from a heavy load.**

| option | verdict |
|---|---|
| The guest has made no progress for a while | What we had. One that crawls makes progress every 50 ms. |
| The backup's guest is ahead | It can't get far ahead, since input in flight is bounded. And one twin is always a little ahead. |
| Processor time | Misses a guest that waits for memory or for a hypervisor. |
| The share of time in which each guest has input waiting | Chosen. Twins get the same batches, so the two shares compare their speeds directly. |

The primary yields only if it takes over twice as long as its twin. So two slow guests never swap, and after one swap the faster machine stays.

**A full network is nobody's fault.** The old rules dropped the backup, which now makes it worse: a lone primary needs 172,000 packets a second, and one with a backup 126,000. So delay that heartbeats share builds no strain.
Only the deadline on held output still applies. For that to work, a queue must not look like death. So timeouts and leases grow by two round trips, and it is the arrival of heartbeats that counts, not their age.
On a quiet network a takeover is as quick as before.

**A delay that is falling builds no strain.** That one rule replaced the crowding detector's test for catching up, and its patience with bursts of dials.

**Pacing follows the guest.** The first idea was twice the rate that frames had lately left at. That feeds on itself in a backlog, and so reaches any queue's limit within a few doublings.
The rate at which the guest *makes* segments doesn't rise while a backlog leaves. The two sending threads now share one bucket, or a lone download could never have sped up.

**Repeats** are held back while there is a backlog, at both ends: clients' copies are dropped before they cross the link, and the guest's timers wait, and then draw on [one budget](../src/guest/tcp/repeat_budget.h).

## What went, and what came

Counted at `55e604f`. The aim was fewer numbers and lines than the 73 numbers in 25 files at `4a87159`. **That was missed: there are more of both.** They are mostly in one place, and one class now gives every verdict of overload.

| | `4a87159` | now |
|---|---|---|
| Rules that drop a backup for load | 4, which knew nothing of each other | one function, with 5 conditions |
| Numbers in tuning.h, each with its reason | | 80. The controller, the pacer and their probes use 30. Most others bound input, or are for mute backups and replay, which are new. |
| Numbers that went with their rules | 19 | |
| All named durations and ratios, outside the guest and the commands | 119 in 51 files | 198 in 59 files |
| Lines in files that were deleted whole: crowding, skipping, spacing | 158 | |
| Lines of the controller, its numbers, the pacer, its probes and the budget for repeats | | 1,056 |

The commit that brought the controller, `d0a8e5d`, removed 340 lines of the product and added 726. No list of the 73 was kept, so the fourth row is the only count that is made alike on both sides:
it is of `constexpr Duration` and `constexpr double`. The 19 were for crowding, skipping, the briefing's pace, unanswered probes and the like; a few have successors in tuning.h.

**Not in tuning.h:** the three numbers of the guest's budget for repeats and its grace in a backlog, 29 of the image's sender and its window, 10 of the feed, and 6 of `RtoRecovery`. The controller also has a few bare halves and doublings.

**The simulator reaches each step,** and `sim_overload` fails if it doesn't. The slower pace is only seen to be ordered: seven clients make too few frames for it to act on.

## What went wrong

- A lone primary has no heartbeats, so the first version used the count of unanswered ARP probes as its measure of the network. That count forgets a queue that stays long, and remembers a cut for 1.5 s after it has healed.
  The simulator showed the second: a false backlog dropped a client's only repeat, and it stalled for 2 s. Now [one probe at a time is timed](../src/protocol/health/queue_probe.h).
- Counting any arriving heartbeat as life let a backup whose answers all came too late for a lease stay for ever. A review found that.
- The pace first followed all of the guest's reports, averaged over 0.1 s. On separate machines the loss of a backup then stalled clients for 0.4 to 0.8 s. A resend reports all 40,000 connections,
  so the pace leapt just as the burst that it was there for left. It now follows only new segments, over a second.
- Repeats were first held back from a delay of 40 ms. No timer runs out for a delay that short, so every repeat that was held back was for a real loss. Now it is 120.
- We meant to drop the bound on packets in flight, since the ladder pushes back by time. It bounds memory in a flood too, so it stays.

- The overloaded simulator still collapsed in about one run in 6,000, for three reasons. Joins failed in the full network, one after another, and each ended in a resend to every client: now a join waits for that network too.
  The probe went blind if losses began before two long samples were in. And one stray answer left two in flight for ever, so that a queue of 600 ms read as 60 and 540 by turns.
  With those mended it is one run in 7,000 to 20,000: see [what is left](reviewing-changed-tests.md#what-is-left).
- We also tried giving a joiner the longest timeout until its round trip is known. Joins then succeeded through a full queue, took that queue for distance, and blamed the wrong cause within a few hundred runs. We took it out.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Overload

The primary has [one controller](one-controller.md). In each round `Primary::readings` tells `Controller::update` how long clients are being kept waiting, and where.
As that delay grows, the controller climbs a ladder. Its numbers are in [tuning.h](../src/protocol/flow/tuning.h), but for the operator's [`[timing]`](../docs/configuration.md), whose defaults are used here.
The guest's budget for repeats and the image's sender have numbers of their own.

| step | when | `Controller::` | done by |
|---|---|---|---|
| 1. Space checkpoints further apart | A guest has a backlog. | `checkpoint_rest` | `Checkpointer::advance` |
| 2. Stop a spare's feed | Packets queue for 4 ms on either network, or it has just been congested and clients still wait 120 ms. | `throttles_feed` | `FeedSender` |
| 2. Throttle the resync | Packets queue for 8 ms on either network. If a busy service's queue stands, the resync's share grows again, for as long as clients wait under 80 ms. | `resync_throttle` | `ResyncWindow` |
| 2. And slow the pace | Packets queue for 20 ms. For 2 s after that, frames leave no faster than the guest makes them. | `paced_queueing` | [`Pacer`](../src/protocol/flow/pacer.h), on the machine that releases. Answers and the guest's repeats wait in the [`ReleaseQueue`](../src/protocol/lockstep/release_queue.h), and merge there. |
| 2. And stop [flooding](../docs/internals/failover.md#a-failover) | The network is `congested`, or loses what it floods. Flooding resumes after 1.5 s, doubling to 64 s if the trouble recurs at once. | `floods` | `Primary::hearing` |
| 3. Merge input | A frame has lain unread for 10 ms. All are then read, and each joins the segment that its connection has waiting, up to 4 KiB. [The connections that have most waiting get half of the guest](a-backlog-waits-in-one-queue.md), and the oldest the rest. The queue holds 8 KiB for each connection, from 48 to 256 MiB. | | [`InputQueue`](../src/protocol/datapath/input_queue.h) |
| 3. Hold back repeats | Clients wait 120 ms. | `has_backlog` | [`RepeatFilter`](../src/protocol/lockstep/repeat_filter.h) drops the clients'. The guests' timers wait, and then draw on a [`RepeatBudget`](../src/guest/tcp/repeat_budget.h). |
| 4. Push back input | The backup is 160 ms or 4 MiB of output behind, or the primary's guest has 150 ms of work, or 20 in a backlog. Both times are divided by a slower backup's slowness. | `pushes_back` | `Primary::takes_input`, `Batcher::has_room` |
| 4. And slow the guest | Through load, the copying of the image has been behind, or waiting for the disk, for 40 ms. The guest then takes turns with the copying, also for a joiner that it outruns, though a backlog of over 600 ms first gets 10 s to drain. A turn takes all the input that has waited, and a cut between turns doesn't move the guest's clock. | `pushes_back`, `takes_turns` | [`Brake`](../src/protocol/flow/brake.h) |
| 5. The primary steps down | For 300 ms its guest has kept clients waiting, and taken twice as long as its twin. A guest that has had the processor must take four times as long, for about 1 s. In periodic mode the sign is that it got under a third of the processor time that it wanted. | `primary_must_step_down` | `Triage::examine_primary`, and then [a failover](../docs/internals/failover.md#a-failover) |
| 5. Or the backup is dropped | Its guest takes twice as long as its twin, and is 300 ms behind. Or it stays over 80 ms behind without catching up: [the further, the sooner](one-slow-path.md), from 3 s down to 0.6. Or it has held output for 600 ms. A wait that load explains doesn't count. | `backup_must_go` | [`Primary::peer_fault`](../docs/internals/failover.md#losing-the-backup) |
| 6. Admit a backup again | After 1 s, doubling to 4 s, and up to 4 s more during a backlog or while the network is full. | `admits_backup` | `Primary::accepts_link` |

Only step 5 needs the `Cause`, and [load alone never reaches it](load-never-costs-a-copy.md). One rule tells load from failure: the thing that clients wait for has failed only if it gets less done than it used to.
So a guest that is busy, runs, and answers clients at about its usual pace is [neither stuck nor blamed for a late answer](bugs/305-an-overload-of-several-cores-parts-the-pair.md).
A guest counts as having the processor if its cores together get half of one, or an eighth while it keeps its pace.

| clients wait for | that is load while |
|---|---|
| the image | the link's bytes or the copier's pages come at over 80% of their usual rate, and over an eighth of their best ([`Throughput`](../src/protocol/flow/throughput.h)), or a capture has the processor |
| the backup's guest | it gets more done than it did while it kept up, and has not become 1.5 times slower beside its twin, [however slow it always was](a-slower-backup-sets-the-pace.md) ([`BackupSpeed`](../src/protocol/flow/backup_speed.h)). A machine that has never kept up may take up to twice as long as its twin |
| the network | clients send a tenth more packets than usual, and over 20,000 a second |
| the backup's sending of downloads | it gets through a tenth more bytes than usual |
| a disk | it writes three times as much as usual and at least 16 MiB a second, or else 100 MiB a second (`OwnDisk::time_for_writes`) |

A drop takes a round trip too, so the backup's lease never reaches beyond 840 ms after the oldest output was made (`longest_lease`).
The reason that is recorded is the cause that has lasted longest. The status names the cause in its `note`, and says `congested` if it is the network.
A lone primary has no heartbeats to time, so [`QueueProbe`](../src/protocol/health/queue_probe.h) times the gateway's answers to ARP. If many clients come by other routers, a queue counts only if [`SecondPath`](../src/protocol/health/second_path.h) finds it too.
