# The gate of rule 25, asserted and proved

**The problem.** After [bug 600](bugs/600-a-sick-primary-outlasted-its-turn.md) only the simulator checked that nobody goes alone too soon. The program asserted nothing, and [the model](a-model-of-three-machines.md) assumed it.

**The assertion.** Three swaps take a partner out of the record: either replica's eviction, and the end of a window. All now pass `Replica::swap_partner_out`. It goes by the record, by whether the standby writes that, and by whether a spare counts as warm.

| if the assertion fails | |
|---|---|
| Abort, as the others do | No. The partner may be dead, and this the last copy (rule 16). |
| Only log it | No. The damage would be done. |
| **Log it, and keep or make the partner the standby** | Chosen. The assertion holds once the overtime is over, so it costs no more than that. The simulator fails the run. |

The planted bugs `alone_beside_a_spare`, `deadline_not_awaited` and `overtime_not_awaited` now end there, before they can break rule 20. `gate_stands_open` disables the gate too, and the check of rule 20 catches it.
A founding, a return from a disk and an operator's revival don't pass this gate, since no pair is parting.

**The proof.** To add clocks to `pairing.pml` was not tried: it has 1.9 million states without them. `turns.pml` has the timers and no data, in 700,000 states. [The models' page](../spec/README.md) says what holds. It showed [bug 841](bugs/841-a-standby-gave-way-before-it-had-asked.md).

**What it doesn't prove.** The times for a read, a claim and a join are assumed. With a join of 250 ms the tightest case already ends with a sound machine alone. A spare that is itself the faulty machine can do that too.
A standby that was found sick is left out of the model.
