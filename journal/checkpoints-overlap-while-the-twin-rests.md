# Checkpoints overlap while the twin rests

**The problem.** While [the twin rests](the-twin-rests-in-a-storm.md), every answer waits for a checkpoint, and each checkpoint waited for the last one's confirmation. Between distant replicas that is a round trip more for every client.

## The wrong images

Overlapping had been tried, in `12e25931`, and left wrong images in 10 of 100 simulated storms. That commit also ran rounds between "ready to cut" and the cut.
The order to wake the twin comes with the cut, so such a round could begin just after it. It then deferred its pages, as rounds do beside a running twin, and a capture sends no deferred page.

| rebuilt | storms with a wrong image |
|---|---|
| overlap, with rounds on the way to the cut | 15 of 100 |
| the same, and the capture releases deferred pages | 0 of 100 |
| overlap without those rounds | 0 of about 2,100 |

So overlapping was never at fault. The rounds are left out, and a capture now asserts that nothing is deferred.

## What was built

Checkpoints overlap by the path that [the disks'](checkpoints-for-the-disks-overlap.md) already take, and the backup installs each in turn. Only the first of a rest is awaited, since the twin has still to reach it. `later_cut_released` plants a backup that releases too much.

## What it gains

`./run bench sale --cards 2000000 --seconds 5 --rate 100000 --disk plain`, on twelve threads and 32 EPYC cores, one run each. The build had timers and switches, skipped the search for strays, made the twin rest, and sent no hashes in a rest.

| | p50, ms | p99, ms | checkpoints a second | pause, µs | stolen, s |
|---|---|---|---|---|---|
| one at a time | 8.7 | 37 | 181 | 794 | 0.24 |
| overlapped | 6.8 | 40 | 326 | 556 | 0.07 |

So it gains the round trip at the median, and nothing in the tail. The primary's image thread is nearly full at this rate.
