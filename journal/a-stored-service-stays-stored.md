# A stored service stays stored while its only disk is away

**The problem.** With keepers, a replica without storage held a commit by its guest, and two holders opened the gate. So where only one machine had storage, and that failed, the other two paired and answered from memory.
A power cut then lost those answers, though no operator had turned storage off. `test_power_cuts` showed it: after the second answer the status named no disk. 0.2.0 had waited.

**The rule.** The record's list of disks says whether the service is stored. When neither replica has storage, it keeps the last disk that it had. While it names any, a commit is cleared only once two seats hold it *and* some disk has it whole.

| question | taken | not taken, and why |
|---|---|---|
| When is a service stored? | While the record names a disk | While any seat has storage. A keeper's or a spare's setting would then turn it on, and turning it off would stall clients until the last of three machines had been restarted |
| What does a keeper's disk count for? | A whole log | A tail. Its anchor may be a state that only a shadow has, and the primary can't know that an absent machine's disk is still there. So the keeper's tail grows at once here, and clients wait for that |
| Who turns it off? | The primary, by a swap of its own, once the last disk's machine has been asked to stop as a replica, or has come back without storage | Whoever writes the next record. Both replicas work out a switchover's record, and they may have heard different things |
| A spare with the only disk is asked to stop | Answers wait until it is back | Turning storage off. Nothing would turn it on again, since only a replica's disk is listed |

Three other rules had taken a pair without storage for a service without it:

- A keeper freed its log once "the pair holds it", which two guests did.
- After a power cut the only disk needed a vote, and both other seats had been in memory. It now has all that was cleared, so it needs none once both are heard to have no storage.
- A joiner that brings the first disk was enrolled before that disk had a commit. Answers would now wait for it, so the enrolment waits instead.

Outside testing then found two set-ups that were called `protected` and were not. Each is an obstacle now, since only an operator can mend it.

- **The third seat has no storage.** Its memory stood in for a disk, so a replica's death, a power cut and one wiped disk lost answers. It still keeps, since that holds P7 and P8, and to refuse it would stop the service.
- **The replicas have different keys.** The loser couldn't open the winner's tail. A digest of the key is now among the terms that the two compare.

**What checks it.** `OnlyAKeeperStores` in `durability_test.cc`, and `BackupWithoutStorage` and `Upkeep` in `test_power_cuts.py`. The simulator gives all machines the same storage, so it does not.
