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
