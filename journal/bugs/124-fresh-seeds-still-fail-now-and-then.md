# Bug 124: a sick joiner can stall clients, and other rare seeds fail

Found by: about 320,000 fresh seeds of the simulator, on several builds. A change to the protocol makes each seed another run.

**How it shows.** About one seed in 50,000 failed, and so did a run of `./run test`, with seed 86668239768055, which was of the first kind below.

| seed | check | what its trace shows |
|---|---|---|
| 57640133768063 | `P3` | In periodic mode a primary with bit errors yields, and is let in again 0.3 s later. Its link is still bad, and clients wait 2 s for its first checkpoint. |
| 1240888942866 | `P3` | The same in lockstep, after a primary that took 1.6 s to yield. |
| 268003781395596 | `calm` | The only client loses 8% of its packets, the backup takes a detour in vain, and it is dropped for want of room. |
| 78906131218841 | `held` | [Bug 122](122-output-is-held-too-long-behind-a-very-thin-link.md). |
| 237223265788027 | `P5` | An operator revives a replica at a copy of etcd: [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md). |

**Fix of the first two.** Small probes hardly show bit errors, so that machine looked well at once. One that has yielded for losing frames now stays out for 3 s, as one with a slow card does. All three seeds pass. The pair is protected that much later.

A card that is still bad after those 3 s was feared to do the same. It didn't, in 634 runs whose bit errors were made to last 8 to 12 s: the longest stall was 1.7 s. The `calm` seed's trace has all the signs of [bug 135](135-a-new-primary-called-its-network-full.md).

Seed 57640133768276 failed `blame` by the checker's fault. One machine had paused three times, and was rightly dropped for its stutter, with "the backup could not keep up". The checker now accepts that reason when a machine other than the primary pauses again within a second. Seed 264545937195955 of an earlier build was the same.

**A second search.** 300,000 fresh seeds at `2eee30f` had seven failures, with four causes.

| seeds | check | cause, and fix |
|---|---|---|
| 1066169402744 and two more | `held` | [Bug 122](122-output-is-held-too-long-behind-a-very-thin-link.md). |
| 1066169394661 and one more | `P3` | [Bug 135](135-a-new-primary-called-its-network-full.md). |
| 256213325050856 | `P3` | Clients had heard only the detour, and the status still said `protected`, so the primary's path was broken as the next single fault. See below. |
| 53330059860806 | `replay` | A slow relay brought an old segment, which made the replay log forget that a later one had been streamed. It was replayed needlessly. Now the log keeps what was displaced until it has been compacted. |

Seed 212299892262136 failed `recovery` by the checker's fault. A backup was enrolled only in a copy of etcd that one machine had to itself, and that primary was killed. The checker now counts that as a lost record, as it does a wipe just after an enrolment.

Seed 281034691793878 failed `P1` at `68768ba` by the checker's fault. A guest had ended 131 connections, and listed the last 128. [Bug 123's fix](123-the-oracle-forgot-a-reset-connection.md) let a RST for an older one pass
only if the very same had been checked before. But a lone primary repeats it with the guest's own ACK, which had never left. Now [the older ends are kept](../../tests/sim/ends.h) outside the image, which names its own history there,
so every RST is checked in full and the exception is gone. With only that change the seed passes at `68768ba`, and its trace is the same up to the failure. [ends_test.cc](../../tests/sim/ends_test.cc) tests it.

**A backup that only the detour has made heard.** Saying `backup_untested` until its own frames are heard was tried, and undone: a sound pair with one idle client lost its protection just after 2 of 17 rejoins, and that obstacle seemed to be why.
Linux ignores a keepalive that comes within 500 ms of another, which is longer than the backup's way is given. So an idle client can seem to hear only the detour. That cause was read, and not seen: the undone version lost no protection in 32 more rejoins.
Now the obstacle takes more: bytes were still unacknowledged when the detour began, and a client then acknowledged something that no keepalive had asked for. An idle client can't cause that.
Under load, the status stopped saying `protected` within 0.5 s of a backup going mute, in five tries of five. The cost is that a service's only client, if it loses an answer several times running, takes the status away for about 2 s.

Seed 137613695334679 at `650c54e` failed `P5` by the checker's fault. A primary went alone, never heard that it had, and was in touch with its backup until it died, a second after etcd had forgotten that swap. Nothing was served under the later record. The checker excused that only while the primary lived.

**Test.** `AndStaysOutForAWhileThoughSmallProbesPass` in [triage_test.cc](../../src/protocol/roles/triage_test.cc) shows the first fix, and `AJoinerWithABadCardStallsNobody` in [scripted_test.cc](../../tests/sim/scripted_test.cc) runs the first three seeds. The last two causes have `BackupThatOnlyADetourHasMadeHeardIsNoProtection` in [triage_test.cc](../../src/protocol/roles/triage_test.cc), with `AnIdleClientThatIgnoresKeepalivesForAWhileHasNotBeenFailed` in [delivery_probe_test.cc](../../src/protocol/health/delivery_probe_test.cc), and `LeavesOutWhatWasStreamedJustBeforeALateCopyOfAnOlderSegment` in [replay_log_test.cc](../../src/protocol/datapath/replay_log_test.cc).
