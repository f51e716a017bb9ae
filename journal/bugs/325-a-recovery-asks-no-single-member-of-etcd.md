# Bug 325: a recovery asks no single member of etcd

Found by: a fresh seed of the simulator.

**How it shows.** A primary puts its backup out, and every machine loses power before any has heard the answer. Most of etcd forgets that record, and one member remembers it. A disk then serves under the record before.
Nothing had been released under the forgotten record, so nothing is lost in any of the three runs that were traced.

**Cause.** A replica that has been out of touch reads each member's own copy of the record, and a recovery doesn't. It asks only the machines.
By reading: had answers left under the later record, the machine that released them would know of it, and a recovery waits to hear that machine. If its disk had been wiped too, an old state would serve, though the member could have prevented that.

**Fix.** While the service is down, and while it loads, a machine asks each member five times a second (`MemberPoll`). A later record from any of them keeps its disk from serving.
The questions go out beside those to the machines, so a recovery that hears its members takes no longer.

| If too few members answer | |
|---|---|
| Go on after a while | The silent member may be the one that remembers. |
| Always wait | A power cut from which one member of three never boots would need an operator. |
| **Go on after 0.5 s if each other machine of the record shows a disk that counts, and else wait** | Chosen. A machine that went on has synced that on its disk before any answer left. One with an empty disk can't be told from one that went on and was wiped. |

What is left is [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md): the member is silent or not in the settings, and the other disk has forgotten too.

**Test.** `ARecoveryHeedsTheOneMemberThatRemembers` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
Half of the simulator's runs with single faults lack a member throughout, and those that also spoilt a disk in a power cut then waited for good. Its operator now brings the member back, in that case alone.
