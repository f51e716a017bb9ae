# A hiccup costs no copy

**The problem.** A primary that stood still for 120 ms was replaced, and so was a backup whose whole machine did for 100. Without a warm spare the other replica then answered alone, so the pair was hastiest where a mistake costs most. That is one way of [bug 7](bugs/07-false-alarms-cost-the-backup-again-and-again.md). False alarms of 111 to 185 ms had been recorded.

| option | why, or why not |
|---|---|
| Raise the default of `peer_timeout_ms` | Not tried. It also sets the lease, and the pace of the probes that tell who is sick. Settings that add up to the limit, such as `guest_timeout_ms = 900`, would be refused. |
| Bear 400 ms | Not tried. It covers more, but gives up rule 11's 200 ms, and takes 0.3 s from the time in which three machines must pair. An operator can set it. |
| Bear a primary only while its kernel answers | Not tried. It costs nothing at a death, but a virtual machine that waits for a core stands still as a whole. |
| **A least patience of 170 ms, apart from the lease** | Chosen. The backup waits two heartbeats more, as before. Leases still end after 100 ms, and the probes still gather their evidence before then. |

It doesn't apply if `peer_timeout_ms` is below its default, as in the fast profile.

**What went wrong on the way.** At first it applied to a joiner too, which was then cut though it had been silent for 150 ms. From the first cut on, it still let in a joiner behind a full queue, in 50 of 60 runs of one overload. It now begins with the enrolment.
A primary that is patient leaves that time out when it tells its backup how long it has heard nothing. For this patience, which both share, it must not, or a backup whose acks are lost would send its probes only after its lease had ended.

**Cost.** Each silent death is noticed 70 ms later. A request that died with the primary in its last moments can so miss the client's first repeat, at 0.2 s, and wait for the second, at 0.6.
Unit tests that timed a failover allow those 70 ms, as `kGrace`, and no more.

Outside testing later measured it, as bug 983. These are `takeover.gap_ms` after `kill primary`, with one client, in one lab on four cores while others compiled:

| build | no spare | a warm spare |
|---|---|---|
| `d448d301` | 194 to 208, and 3 of 12 at 200 or more | 242 to 303, all 12 |
| the same with `peer_timeout_ms = 90`, which turns the patience off | | 164 to 217, and 1 of 6 over 200 |
| `94e9f9b8` | 127 to 137 | 161 to 191, none of 6 |

So this choice gave up rule 11's 200 ms too, though the table above holds that only against another option. 190 ms leave 10 for the swap, and none for pairing. The patience stays, since a copy is worth more than 70 ms, and no client waited for over 0.3 s. The rule now states the times as they are.

**What is left.** A longer pause still costs the place, unless it is a backup's whose kernel answers. [Any limit has that line somewhere](what-two-machines-cannot-decide.md).

**Tests.** `BackupKeepsItsPlaceThroughAFirstPauseOfItsWholeMachine` and `AndSoDoesEitherReplicaWheneverThatBegins` in [triage_test.cc](../src/protocol/roles/triage_test.cc).
The simulator has the planted bug `hiccup_not_borne`.
