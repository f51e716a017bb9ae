# A healthy backup was dropped for a false alarm, again and again

Storage and the pair rule have since changed what this costs: see [what two machines cannot decide](../what-two-machines-cannot-decide.md).

**How it showed.** On crowded machines the main load alone changed the epoch, and a fault in the time that followed would have lost the state.

**Cause.** A silence was borne for the same time, whether the machine had died or was only held up. And the primary blamed the backup for delays that were its own.

**Fix.** In part.

- A kernel acknowledges the control channel even while its replica gets no processor. So the primary bears a silence of up to 400 ms while those acknowledgements go on, from the very first pause.
- Each replica tells the other its longest pause of the last 30 s, and a silence half as long again is borne. That also covers a machine that stands still as a whole. [Bug 103](103-a-takeover-after-a-pause-is-slow.md) has the backup's limits.
- A primary that is itself held up, or whose guest stands still or is starved, no longer drops its backup: see [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md).
- The image's thread says when it has work, and the controller compares that with its processor time. A primary whose copying is starved yields, where it would have dropped its backup.
- In simulations of 30 and 50% loss, about one run in 4,000 lost the state. A backup whose acks were lost still heard its primary, so it sent no quick probes, and took over as if it were well. Now it probes in that case too.
  And the quick probes are about 20, and not 13, which a card that loses 30% passes by luck about once in 500,000 times. On a network that loses some probes anyway, a takeover is more often 300 ms late. Behind a policer of ARP that passes 13 in 40 ms but not 20, each is 300 to 600 ms late.
  `AndBeforeABackupTakesOverThatStillHearsItsPrimary` shows the first.

**Open.** In each of these the pair has to part, and nothing shows that the primary is the worse machine.

- *The first time that the backup's whole machine stands still* for longer than the timeout, as a virtual one may. Until it wakes, all that the primary can see is the same as at its death. A longer wait only moves the line, and every death pays for it: `timing.peer_timeout_ms` sets it.
- *One request writes more than can be copied before output has been held for 0.6 s.* The other machine would take as long, and rule 8 lets no output wait for a second.
  Of six requests that each filled 200 MiB with random bytes, the two that were first in their labs cost the backup. They took 0.9 s, and the others 0.5.
- *Only the primary's link port loses frames.* The link has two ends and no third party, so both replicas see exactly what they would if the backup's port were the lossy one. Either machine can serve alone.
  The clients' network is no witness, since both of its ports are sound. So any rule gives the same answer in both cases, and is wrong in one. To let the backup stay would only move the bug to the backup's port.

The backup can't keep a usable state through a drop: as soon as the primary has answered alone, that state is an older one (rule 17). It does keep its pages, so that it rejoins sooner. `when_alone = "pause"` closes the gap, at the price of a stall until then.

Testers saw one more on crowded cores: a new backup was dropped in 9 of 17 rounds. Bugs [101](101-a-takeover-waited-for-threads-of-the-lowest-priority.md) and [138](138-a-new-backups-guest-waited-for-a-starved-thread.md) were two causes of that.
Redis with `io-threads 4` on four cores was taken to be stuck in 5 of 7 runs. That was the rest of [bug 40](40-a-busy-primary-waited-for-a-dead-backup.md), and is fixed.

The test of the fast profile's false alarms now [allows for the pauses that are remembered](127-a-test-taught-the-pair-to-bear-its-pauses.md). It demands one alarm from its short pauses, and not two. A longer pause makes up the second.

**Cost.** When a backup's process is stopped, or dies within 30 s of a pause, clients wait for up to 400 ms and not 100. If only the link fails in those 30 s, the backup may be the one to stay. Heartbeats and acks are 8 bytes longer, and the link has a new version.

**Test.** In [`triage_test.cc`](../../src/protocol/roles/triage_test.cc): `FirstPauseOfABackupWhoseMachineStillAnswersIsBorne`, `PauseThatWasAFalseAlarmIsBorneTheNextTimeButNotForEver` and `PrimaryWhoseOwnCopyingIsStarvedDoesNotDropItsBackup`. The first is also in [`test_sick_machines.py`](../../tests/system/test_sick_machines.py).
The simulator has `sim_catches_held_up_backup_dropped` and `_starved_copier_blames_link`. A first pause of 150 ms [is now borne](../a-hiccup-costs-no-copy.md). [So is a long copy](../one-large-write-cost-a-copy.md), as `BackupKeepsItsPlaceThroughOneLongCopy` shows. The two system tests of the link port alone are expected to fail. With 70% loss the backup sometimes wins by chance, so the second has a port that is dead.

## A second path, tried by routes

A reviewer proposed to carry the link over the clients' network when a port fails. To see what that would gain, a script moved both machines' routes there, some time after the primary's link port had died. One run each, at 2,000 requests a second:

| the routes moved after | `when_alone` | released alone | longest stall |
|---|---|---|---|
| 0.11 s, and 0.15 s | `serve` | nothing, and the pair stayed whole | 0.17 and 0.21 s |
| 0.20 s | `serve` | 185 kB, until the backup had joined again | 0.27 s |
| 0.15 s, and 0.20 s | `pause` | nothing | 0.42 and 0.38 s |

So it works where there are two cards, and something moves the route before the backup is put out. That is what a bond of two ports does, which [the proof](../what-two-machines-cannot-decide.md) leaves to the operator.
Abreast itself has no address on the clients' network, may not change routes, and has one `link.address` in the record. It would take a setting, a key in the record and a second listener, which is a feature, and was not built. With one card the proof stands as it is.

Found by: outside testing.
