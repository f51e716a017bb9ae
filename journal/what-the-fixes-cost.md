# What the fixes of bugs 1 to 101 cost at the main load

Each [bug's entry](bugs.md) has its own costs. These are their sum, by `./run bench main --seconds 10`, on an otherwise idle virtual machine with 32 EPYC cores. The two commits ran in turn, three times each. Times are in ms.

| | p50 | p99 | p99.9 | longest wait | link's bytes a request |
|---|---|---|---|---|---|
| `6b8b72c` | 0.11, 0.10, 0.11 | 0.43, 0.43, 1.7 | 1.9, 19, 26 | 9, 32, 32 | 624, 633, 629 |
| `adefc5d` | 0.10, 0.10, 0.11 | 0.72, 1.25, 2.56 | 26, 36, 26 | 41, 51, 43 | 638, 636, 633 |

The median is unchanged. **The tail was worse in each pair of runs,** though the ranges of p99 overlap, and runs of 10 s are short. Why is not known.

The stalls at a kill were not compared in this way. In [the checks of the promises](promises.md), on a shared machine, the longest at the main load was 0.73 s before and 0.72 s after.
