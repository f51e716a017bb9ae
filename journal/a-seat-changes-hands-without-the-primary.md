# A seat changes hands, whichever machine dies

## The problem

With a fourth machine, the primary gives the loser's seat to a joiner. The loser lost it on reading that record, and the joiner could take it only with the consent of both others.
So if the primary or the keeper died in between, one seat was left, and three sound machines needed `--revive`. A reader found that, and it was the simulator's commonest outage with four machines.
The model had checked that two machines can serve only where no seat changes.

| option | against it |
|---|---|
| The primary syncs the new seats first, and the record is its consent | It does nothing for the keeper's death, and the record's floor is out of date if the loser goes on keeping. |
| The loser takes its seat back | It must first know that the joiner never will take it. |
| Seat and enrol in one record | A backup's confirmations would count before it has a promise to fence them. |
| **Any two of the three earlier seats consent, and the loser is one of those** | Chosen. It is the rule of two that elections have. |

## The rule

The record names each seat's predecessor. That one writes an oath with no seat, and says so. The newcomer then needs only one other's consent, and takes the later floor and the later promise of the two.

- The primary stops counting the predecessor before it sends the record, so that the predecessor's word covers all that was cleared with it.
- The predecessor's tail can still be loaded.
- The seat moves only once the joiner's disk has a checkpoint. Until then the loser's is the only other that a tail fits.

## A wrong guess

The first draft took no promise along: the predecessor has dropped its claim, and the record has changed, so no earlier claim seemed able to land. Spin showed one that does, if etcd has gone back meanwhile.
The primary and the newcomer had then answered in the old epoch, and the late claim undid that (`PREDECESSORS_PROMISE_IGNORED`).

To demand that neither has promised would bring the outage back, since the loser claims as soon as the primary dies.

The first third seat is taken in the same way. A fresh seed had a backup lose its seat just after its primary had voted for it, and the keeper then waited for ever for a primary that backs the record.

## Tests

`FourthMachineTest` in [seats_test.cc](../src/protocol/seats/seats_test.cc). The model's search with a fourth machine now asserts `a_seating_outlives_any_death`, and grew from 1.2 to 5.9 million states.
