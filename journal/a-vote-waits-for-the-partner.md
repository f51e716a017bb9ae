# A vote waits for the partner

## The problem

A replica of a pair that is reverted with its memory by less than about 40 ms is echoed no round that it has not sent. The revert breaks the link, both replicas claim, and the reverted one could win. [That had been put down as the price of a quick takeover.](a-keeper-knows-its-sender.md)

**A reviewer refuted half of that, by reading.** It is the third seat that must tell a slow partner from a dead one, and not the claimant. While it hears the partner, the loss takes only one machine's fault, and is a bug. With the partner silent to it too, it takes two, and is a limit.
The reviewer also showed that no digest can find a reverted *backup*: that releases with no round trip, so the primary may not have heard of its last answers.

## The rule

A seat that has heard the claimant's partner within 50 ms lets that have its say, for up to 700 ms.

- **The backup** gets the vote only if the primary yields. That does so if it has been demoted, has had the backup's withdrawal over the link, has evidence of being sick, or gets no answer from etcd.
- **The primary** gets it only once it has checked what the backup may have released. Both keep a running digest of the primary's reports of output. The backup's word has it as of its last lease, and the third seat passes that on. A primary that never sent those reports stands down, as after an echo.

| other options | against it |
|---|---|
| Note each commit at the third seat before it is released | It closes the limit too, but puts a third machine in each answer's path. |
| Compare batch numbers | A reverted primary issues others under the same numbers. |
| A digest of the input | Twins' threads may race, so the same input can give other output. The reports alone are enough, and half the bytes. |
| A digest of the backup's messages too | Those may be lost or still unsent at the revert. |

## What went wrong first

| a primary yields if | result |
|---|---|
| its grade is not *well* | The reverted backup won in about half of the seeds. An old answer of the gateway's, or a probe that is on its way, makes a sound primary doubtful for a moment, and one such word is enough. |
| it has doubted itself for 150 ms | Safe in 300 seeds, but 18 tests of a sick primary's quick replacement failed. |
| **its grade is not *well*, without those two** | 0 of 400 seeds, and those tests pass as they are. |

A say of 400 ms ran out while the primary still bore its backup's silence.
And a backup of an earlier epoch, which woke beside a claim, gave its old link's digest under the new record. The primary stood down for that, in one seed of 2,000. A backup now gives it only while the latest record names it.

## The price

By the constants, and not measured on real programs. A takeover from a killed process waits until its last word is 50 ms old, which is about 40 ms more. One after a silence of 100 ms waits for nothing more, but with the fast profile it waits those 50 ms in place of 18. To put out a backup that lives takes two more round trips. Each message of reports is hashed once on each replica, by XXH3.
A closed connection of the seat's could count as silence, and would take back most of the first.

## What is left is a limit

The partner is dead, silent to the third seat for 50 ms, sick, or without etcd, within the same 200 ms as the revert. A sound primary that has just lost a probe counts as sick.

**Tests.** `BrieflyRevertedMachineTest` reverts real `Node`s at each phase of the words. The scripts `reverted_briefly` catch the planted `reverted_primary_goes_on` and `reverted_backup_goes_first`. The Spin models have no revert.
