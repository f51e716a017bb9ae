# A late enrolment

**The problem.** A primary sends the swap that enrols its joiner, and dies. The joiner asks etcd first, finds no place, and gives the join up. Then the swap lands.
[A reading](a-reading-of-keepers.md) found two outcomes, and `tests/sim/aims/late_enrolment.script` showed each within its first four seeds.
A loser that had rejoined was now a backup by the record, heard itself as one, and never claimed. A spare threw its guest away, the loser did too since the record no longer named it, and without storage the state was gone.

| option | |
|---|---|
| The joiner keeps its guest until the record changes, as the last release did | Not enough alone. A join that merely fails changes no record, and a joiner must overwrite its guest to load a keeper's tail. The swap may land after that. |
| The joiner voids the swap by a write of its own | Not built. Only a primary writes within an epoch, which is what keeps records in one order. |
| No guest is kept, and a recovery loads the shadow and the tail | My first plan. But a joiner can be enrolled before any commit of the epoch, and the last answers are then in guests alone. |
| **The two together, each where it is needed** | Chosen. |

- **Until a commit of the epoch is cleared,** a joiner that has confirmed is a standby, though the record doesn't name it. It may even claim: its guest descends from the primary's, and the votes decide as for any other.
  That also covers a loser whose seat it has taken.
- **After that** the commits have everything, until the pair releases beyond them. So the primary counts its backup, and raises the floor to the epoch's end, only once it has heard that backup's word that it knows its place.
  A recovery goes by that floor, and no longer by whether the record has a backup. A cold spare keeps its shadow for as long as a tail builds on it.
- **A standby that finds itself named** is a backup without a link. It claims at once if the primary is silent, and otherwise after 200 ms.

The script then passed 1,500 runs, as many with two machines and a keeper, and 1,000 with storage. `LateEnrolment` in `standby_test.cc` has a test of each rule, and each catches a planted bug.
