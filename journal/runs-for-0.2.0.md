# The runs for 0.2.0

These are all the runs that were made for [the release's figures](../docs/performance.md). Each set had a fresh, otherwise idle virtual machine with 32 EPYC cores, 128 GiB and Linux 6.18.
A line with `##` has the arguments of `./run bench`, its exit status, and how long it took. The authorizer's loads also had `--load connect_rate=30000`, which only shortens the dialling beforehand.
Times are in ms unless named otherwise.

## At `6b7ce8b2`

```
## deploy rc=1 139s
problem a stall of 2007.19 ms is over the limit of 2000 ms
alone_bytes=0 exits_ms=1159 hangs_ms=2007 same_ms=760 changed_ms=578 kill_ms=589
wrong=0 resets=0 unanswered=0 stolen_s=0.43 a_cores=3.03 b_cores=4.37 epochs=1 prot=0.994 p50=4.46 p99=1216 p999=1711 stall=2007
## upgrade rc=0 159s
alone_bytes=0 spare_ms=28.2 backup_ms=313 primary_ms=222
wrong=0 resets=0 unanswered=0 stolen_s=1.55 a_cores=2.55 b_cores=2.84 epochs=3 prot=0.997 p50=3.16 p99=19.5 p999=180 stall=313
## power-cut --seconds 15 rc=0 82s
serving_s=10.5 protected_s=12.1
wrong=0 resets=0 unanswered=0 stolen_s=0.15 a_cores=2.57 b_cores=2.5 epochs=1 prot=0.464 p50=5167 p99=16307 p999=17113 stall=17694
## stored --seconds 15 --disk-sync 1 rc=0 70s
disk_bytes=413 compactions=0 stored_mib=4706
wrong=0 resets=0 unanswered=0 stolen_s=1.8 a_cores=2.62 b_cores=3.56 epochs=0 prot=1 p50=8.98 p99=19.8 p999=37.2 stall=65.8
## stored --seconds 15 --storage log rc=0 85s
disk_bytes=846 compactions=0 stored_mib=4698
wrong=0 resets=0 unanswered=0 stolen_s=0.31 a_cores=2.64 b_cores=3.59 epochs=0 prot=1 p50=3.8 p99=8.98 p999=13.6 stall=21
## far --fill --storage none --seconds 10 rc=0 44s
checkpoints=491 pause=0.258 wait=2.97
wrong=0 resets=0 unanswered=0 stolen_s=0.26 a_cores=2.43 b_cores=3.93 epochs=0 prot=1 p50=1.66 p99=3.39 p999=6.09 stall=12.4
## bulk --client-rtt 40 rc=0 17s
upload_mb_s=57.4 download_mb_s=32.4
```

For its four deploys, `abreast deploy` printed waits of 592, 1,195, 450 and 292 ms. Clients waited 1.7 to 2 times as long, since they also wait for the backlog.

**A wrong guess.** I had allowed these runs about two thirds of the time that they took, so the rest of this set's list was never reached.

## At `326e651b`, on a busy host

```
## curve-cores --storage none --cards 1048576 --connections 10000 --rate 100000 --load rate_step=50000 --load step_every=2 --load patience=4 rc=0 64s
1 cores, p99_ms: 100k=0.487 150k=0.741 200k=1.417 250k=14.352
2 cores, p99_ms: 100k=2.007 150k=4.882 200k=7.733 250k=19.137
4 cores, p99_ms: 100k=26.739
8 cores, p99_ms: 100k=20.84
wrong=0 resets=0 unanswered=0 stolen_s=8.88 a_cores=10.6 b_cores=2.8 epochs=0 prot=1 p50=4.95 p99=24 p999=34.6 stall=41.7
## curve-churn --storage none --cards 1048576 --seconds 5 --load patience=4 --join-s 15 rc=1 122s
problem a stall of 4006.217 ms is over the limit of 2000 ms
problem load never said `measuring`.
## spare-failover --faults 2 --storage none --both-hear --timing fast rc=0 88s
stalls=312/367 worst_stall=367 alone_bytes=0
wrong=0 resets=0 unanswered=0 stolen_s=13.3 a_cores=1.98 b_cores=4.38 epochs=2 prot=0.988 p50=0.15 p99=114 p999=190 stall=367
## spare-failover --faults 2 rc=124 148s
stalls=748/1391 worst_stall=1391 alone_bytes=0
wrong=0 resets=0 unanswered=0 stolen_s=25.4 a_cores=1.84 b_cores=2.72 epochs=2 prot=0.988 p50=4.88 p99=709 p999=1036 stall=1391
```

Status 124 is my own time limit. `curve-churn` sums up only at its end, and only that end was kept, so the figures of its sound steps were lost.

## At `6b37c082`

The release's code differs from this by the fix of bug 471, which changes when a spare is summoned. `9392a07` ran under this commit's benchmarks, by `ABREAST_BUILD`, and `4f49704` under its own.
The sale load had `--load patience=8`. The host was busy for the first five runs.

```
## 4f49704: main --seconds 30 rc=0 68s
a_cores=3.79 b_cores=1.16 epochs=3 prot=0.09 p50=0.134 p99=225.444 p999=343.933 stall=667.543
## 9392a07: main --storage none --seconds 30 rc=0 58s
wrong=0 resets=0 unanswered=0 stolen_s=26.9 a_cores=2.46 b_cores=4.23 epochs=0 prot=1 p50=0.214 p99=13.6 p999=28.3 stall=67.8
## main --storage none --seconds 30 rc=0 55s
wrong=0 resets=0 unanswered=0 stolen_s=25.4 a_cores=2.37 b_cores=4.18 epochs=0 prot=1 p50=0.177 p99=22.8 p999=41.7 stall=71.5
## main --seconds 30 rc=0 62s
wrong=0 resets=0 unanswered=0 stolen_s=48 a_cores=2.64 b_cores=3.63 epochs=0 prot=1 p50=6.68 p99=36.4 p999=58.5 stall=76.4
## 9392a07: sale --storage none --seconds 30 --join-s 45 rc=1 110s
wrong=0 resets=0 unanswered=1953431 stolen_s=41.6 a_cores=8.13 b_cores=0.67 epochs=0 prot=0.255 p50=3020 p99=8007 p999=8007 stall=8007
## sale --seconds 30 rc=1 200s
miscompares_per_s=0 checkpoints_per_s=42 pause=4.41 wait=12.3
wrong=0 resets=0 unanswered=2306976 stolen_s=4.44 a_cores=9.27 b_cores=2.85 epochs=0 prot=1 p50=4161 p99=8012 p999=8012 stall=8012
## 4f49704: main --seconds 30 rc=0 54s
a_cores=3.57 b_cores=1.93 epochs=0 prot=1 p50=8.847 p99=27.001 p999=53.215 stall=114.311
## 9392a07: main --storage none --seconds 30 rc=0 51s
wrong=0 resets=0 unanswered=0 stolen_s=0.06 a_cores=2.38 b_cores=4.38 epochs=0 prot=1 p50=0.105 p99=0.389 p999=1.38 stall=6.8
## main --storage none --seconds 30 rc=0 52s
wrong=0 resets=0 unanswered=0 stolen_s=0.09 a_cores=2.36 b_cores=4.34 epochs=0 prot=1 p50=0.11 p99=0.35 p999=1.11 stall=5.88
## main --seconds 30 rc=0 61s
wrong=0 resets=0 unanswered=0 stolen_s=0.12 a_cores=2.64 b_cores=3.74 epochs=0 prot=1 p50=2.64 p99=6.16 p999=10.4 stall=15
## stored --seconds 30 rc=0 80s
disk_bytes=424 compactions=0 stored_mib=5058
wrong=0 resets=0 unanswered=0 stolen_s=0.19 a_cores=2.55 b_cores=3.49 epochs=0 prot=1 p50=4.18 p99=7.27 p999=11.7 stall=17.8
## 4f49704: main --seconds 30 rc=0 56s
a_cores=3.66 b_cores=2.0 epochs=0 prot=1 p50=9.372 p99=29.098 p999=57.934 stall=111.124
## 9392a07: main --storage none --seconds 30 rc=0 52s
wrong=0 resets=0 unanswered=0 stolen_s=0.07 a_cores=2.4 b_cores=4.36 epochs=0 prot=1 p50=0.121 p99=0.668 p999=2.59 stall=7.94
## main --storage none --seconds 30 rc=0 52s
wrong=0 resets=0 unanswered=0 stolen_s=0.25 a_cores=2.37 b_cores=4.34 epochs=0 prot=1 p50=0.128 p99=0.436 p999=1.89 stall=6.78
## main --seconds 30 rc=0 61s
wrong=0 resets=0 unanswered=0 stolen_s=0.13 a_cores=2.64 b_cores=3.74 epochs=0 prot=1 p50=2.67 p99=5.87 p999=8.98 stall=16.8
## main --storage none --mode solo --seconds 30 rc=0 49s
wrong=0 resets=0 unanswered=0 stolen_s=0.06 a_cores=4 epochs=0 prot=0 p50=0.037 p99=0.147 p999=0.281 stall=3.84
## main --storage none --mode kernel --seconds 30 rc=0 42s
wrong=0 resets=0 unanswered=0 stolen_s=0.03 a_cores=0.93 epochs=0 prot=0 p50=0.248 p99=43.8 p999=71.8 stall=155
## sale-failover --seconds 10 rc=124 222s
progress seconds=29 answered=1584845 connections=100000 wrong=0 resets=0 unanswered=1961738 max_ms=8001.411 redials=0
## bulk --client-rtt 40 rc=0 18s
upload_mb_s=58.3 download_mb_s=35.7
## bulk --client-rtt 40 --client-loss 1 rc=0 15s
upload_mb_s=27 download_mb_s=23.2
```

These rounds show no gain over `9392a07` beyond the spread: the new build was quicker in the two calm ones, and slower in the busy one.

## At `ec376aa8`, the release's code but for bugs 484 and 485

Three rounds in turn with `9392a07`, each with `--seconds 30 --storage none`. The sale load had `--load patience=8 --join-s 45`, and failed each time, with a p99 of that patience. No answer was wrong, and nothing was reset.

| | `9392a07` | `ec376aa8` |
|---|---|---|
| `main`: p99 | 0.385, 0.461, 0.492 | 0.299, 0.303, 0.319 |
| p50 | 0.103, 0.108, 0.117 | 0.095, 0.097, 0.090 |
| stolen, s | 0.06, 0.05, 0.06 | 0.06, 0.06, 0.06 |
| `sale`: p50 | 3,775, 3,506, 3,540 | 4,295, 3,775, 4,295 |
| answered | 1,000,467, 1,193,443, 1,134,714 | 4,392,924, 2,141,612, 4,686,758 |
| given up | 2,186,071, 2,017,356, 2,001,926 | 1,907,628, 2,161,712, 1,912,208 |
| share of the time protected | 0.3, 0, 0 | 1, 1, 1 |
| stolen, s | 1.2, 2.4, 0.6 | 0.6, 2.5, 0.5 |

On this calm host the main load's p99 was a third lower, and the two ranges don't meet.

## At `447975c1`

Only the p99s of this earlier set, of 30 s each, are at hand. `main --storage none` had 0.313, 0.336 and 0.322; `9392a07` 0.373, 0.436 and 0.449; and `4f49704` 30.4, 60.3 and 36.2.
`main` had 5.67 and 5.64; `stored` 9.24, 8.45 and 10.1; `solo` 0.144; and `kernel` 19.7.
