# Bug 124: a sick joiner can stall clients, and other rare seeds fail

Found by: about 320,000 fresh seeds of the simulator, on several builds. A change to the protocol makes each seed another run.

**How it shows.** About one seed in 50,000 fails, so about one run of `./run test` in 14 does.

| seed | check | what its trace shows |
|---|---|---|
| 57640133768063 | `P3` | In periodic mode a primary with bit errors yields, and is let in again 0.3 s later. Its link is still bad, and clients wait 2 s for its first checkpoint. |
| 1240888942866 | `P3` | The same in lockstep, after a primary that took 1.6 s to yield. |
| 268003781395596 | `calm` | The only client loses 8% of its packets, the backup takes a detour in vain, and it is dropped for want of room. |
| 78906131218841 | `held` | [Bug 122](bug-122-output-is-held-too-long-behind-a-very-thin-link.md). |
| 237223265788027 | `P5` | An operator revives a replica at a copy of etcd: [bug 83](bug-83-nothing-is-left-to-tell-of-a-newer-state.md). |

**Open.** No fix has been tried for the first three.

Seed 57640133768276 failed `blame` by the checker's fault. One machine had paused three times, and was rightly dropped for its stutter, with "the backup could not keep up". The checker now accepts that reason when a machine other than the primary pauses again within a second. Seed 264545937195955 of an earlier build also failed `blame` after a pause, and was not looked into.

**Test.** `AJoinerWithABadCardStallsNobody` in [overload_test.cc](../tests/sim/overload_test.cc) is expected to fail.
