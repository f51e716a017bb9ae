# Fresh seeds before 0.2.0

**Problem.** A seed that fails may be a loss of data that nobody has written down. So each failure of the last runs was traced, by a reviewer. The verdicts are model-labelled.

No seed showed a wrong answer. Three lost the state, each by [bug 410](bugs/410-a-standby-stops-just-after-its-primary-has-died.md). [The list of bugs](bugs/README.md) has the other numbers. 472 to 477, 482 and 483 are new.

## At `6b37c082`

| kind | seeds | failed | seed | bug |
|---|---|---|---|---|
| plain | 100,000 | 0 | | |
| plain | 200,000 | 3 | 23188895618444 | 221 |
| | | | 23188895675811 | 472, from a backup |
| | | | 23188895696953 | 451, with only the spare at fault |
| plain, ended early | about 34,000 at its last failure | 3 | 253151876367344 and 253151876383766 | 221 |
| | | | 253151876381671 | 475 |
| deploys | 40,000 | 0 | | |
| storms | 15,000 | 0 | | |
| the input log | 20,000 | 3 | 137785953684850 | 474 |
| | | | 137785953685969 | 473 |
| | | | 137785953686702 | 221 |
| datagrams | 15,000 | 1 | 18060837527887 | 323 |
| sick machines | 100,000, of which most are skipped | 0 | | |
| overloads, which another reader traced | 10,000 | 5 | 219082043424971, 219082043425066, 219082043425382 and 219082043428834 | 178 |
| | | | 219082043431700 | 412 |

Runs during that day's fixes had found 471, which was then fixed, and 472. Of 10,000 seeds with three machines and single faults, 471003443 is bug 474, and 471003437 is bug 250.

## At `ec95aae5`, with the fix of bug 471

These are 300,000 of the 500,000 that were wanted. A second reader traced the rows after the overloads. Each of the first six plain seeds, and each of the deploys and the input log, fails at `6b37c082` too.

| kind | seeds | seed | bug |
|---|---|---|---|
| plain | 100,000 | 134976940506292 | 476 |
| | | 134976940516722 and 134976940562704 | 221, at a copy of etcd |
| | | 134976940517631 | 477 |
| | | 134976940522660 | 178: a stall after a claim, where a link only delays its messages |
| | | 134976940527077 | 410: the primary lost power 0.4 ms before the standby ended |
| | | 134976940570572 | 410, with storage: the standby's disk didn't count, and the primary's was wiped |
| overloads, read only for their changes of epoch | 10,000 | 12470412706301 and six more, each with three machines, a thin link and a claim | 178 |
| | | 12470412707693 and 12470412715091 | 412 |
| plain | 100,000, and part of one more run | 130050998805814 and 223030014314168 | 221 |
| | | 90404086625634 and 189814341567177 | 482 |
| | | 223030014322802 | 483 |
| deploys | 40,000 | 159138135421264 | 221 |
| | | 159138135421792 | 217 |
| | | 159138135429509 | 482 |
| | | 159138135436677 and 159138135438707 | 483 |
| the input log | 20,000 | 215661775945888 and five more | 473, after a single power cut |
| | | 215661775952213 | 483 |
| | | 215661775962661 | 412 |
| storms, and datagrams | 15,000 each | none | |
| deploys, in `./run test` | 1,000 | 95756824854713 | 410, by 27 ms. Its script is kept |

The fix of bug 484 drew the seeds of `./run test` anew. Two failed, and their scripts are kept: 95210056661343 is bug 178, and 95210056661462 is bug 482.

## What they say

Bug 221 is the commonest failure, and the simulator ends the run there. So those runs don't show that the service then comes back.

Bugs 451, 474 and 476 have one shape. A primary has one link for a joiner, the faulty machine holds it for the whole window, and a sound machine goes alone. None has been shown to have no fix.
