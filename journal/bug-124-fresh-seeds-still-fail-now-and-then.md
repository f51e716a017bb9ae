# Bug 124: a sick joiner can stall clients, and other rare seeds fail

Found by: about 320,000 fresh seeds of the simulator, on several builds. A change to the protocol makes each seed another run.

**How it shows.** About one seed in 50,000 failed, and so did a run of `./run test`, with seed 86668239768055, which was of the first kind below.

| seed | check | what its trace shows |
|---|---|---|
| 57640133768063 | `P3` | In periodic mode a primary with bit errors yields, and is let in again 0.3 s later. Its link is still bad, and clients wait 2 s for its first checkpoint. |
| 1240888942866 | `P3` | The same in lockstep, after a primary that took 1.6 s to yield. |
| 268003781395596 | `calm` | The only client loses 8% of its packets, the backup takes a detour in vain, and it is dropped for want of room. |
| 78906131218841 | `held` | [Bug 122](bug-122-output-is-held-too-long-behind-a-very-thin-link.md). |
| 237223265788027 | `P5` | An operator revives a replica at a copy of etcd: [bug 83](bug-83-nothing-is-left-to-tell-of-a-newer-state.md). |

**Fix of the first two.** Small probes hardly show bit errors, so that machine looked well at once. One that has yielded for losing frames now stays out for 3 s, as one with a slow card does. All three seeds pass. The pair is protected that much later.

**Open.** A card that is still bad after those 3 s can stall clients in the same way. No fix has been tried for the `calm` seed.

Seed 57640133768276 failed `blame` by the checker's fault. One machine had paused three times, and was rightly dropped for its stutter, with "the backup could not keep up". The checker now accepts that reason when a machine other than the primary pauses again within a second. Seed 264545937195955 of an earlier build also failed `blame` after a pause, and was not looked into.

**Test.** `AJoinerWithABadCardStallsNobody` in [overload_test.cc](../tests/sim/overload_test.cc) runs the three seeds. Nothing in the suite shows the open part, but for `OutputIsNotHeldForASecondBehindAVeryThinLink`.
