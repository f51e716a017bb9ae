# Runs on machines whose paths dipped

These runs on [separate machines](separate-machines.md) came after [the first ones](runs-on-machines-as-they-came.md), and led to [waiting out one slow path](one-slow-path.md).
No set was turned down. Times are in ms, and runs are in order. Set B had its replicas 10 ms apart. Stolen time is the primary's, and then the backup's.
The round trip is the median of pings between the replicas, under the load.

## Before the pace followed the queue

| build | what was run | result |
|---|---|---|
| `28c9ce2` | 290 s without a fault, on machines whose p99 in `solo` was 18 to 455 | A healthy backup was dropped, a healthy primary replaced, and one stall lasted 2.25 s. |
| with the first three changes for a slow path | the same | No change of epoch, and a longest stall of 1,862. When the host took 3.3 cores from a replica, one stall lasted 23 s after everything was cut, and one 2,347 at a single fault. |
| `9bc578b` | ten pairs and shared spares, 600,000 requests/s for 75 s, and a primary destroyed | Its clients waited 280, and it was protected after 12 s. No other epoch changed. The pairs' p99 were 200, 18, 81, 46, 18, 16, 474, 28, 94 and 27, and the longest stall 1,281. |
| `e98d0bb` | latency, three times | `solo` 50.6, 12.5, 12.8; `lockstep` 35.7, 18.9, **23.2**; `periodic` 41.4; `4a87159` 47.7 |
| `e98d0bb` | 32 single faults at each distance | The longest stalls were 1,609 and 950. One healthy backup was dropped. Switchovers took **69**, 40, 42, **112** and 34 at 2 ms, and **111**, **103**, 78, 75 and 89 at 10. With everything cut: 13.5 and **15.3** s, and 14.7 and 10.4. |

## Latency

At `6259808`:

| set | mode | p50 | p99 | p99.9 | longest stall | stolen cores | round trip |
|---|---|---|---|---|---|---|---|
| A | `solo` | 1.5 | 4.7 | 9.2 | 36 | 0.01 |  |
|  | `lockstep` | 5.9 | 14.5 | 20.7 | 255 | 0.78, 0.35 |  |
|  | `solo` | 2.1 | 9.2 | 16.5 | 57 | 0.06 |  |
|  | `lockstep` | 5.2 | 16.3 | 27.0 | 47 | 0.02, 0.61 |  |
|  | `solo` | 2.3 | 11.7 | 20.2 | 41 | 0.2 |  |
|  | `lockstep` | 5.1 | 18.0 | 88.6 | 178 | 0.31, 0.13 |  |
|  | `periodic` | 8.6 | 24.0 | 47.7 | 174 | 0.06, 0.1 |  |
|  | `4a87159` | 8.7 | 58.2 | 106 | 405 | 0.16, 0.15 |  |
| B | `solo` | 1.9 | 8.2 | 12.6 | 25 | 0.08 |  |
|  | `lockstep`, with 1 needless epoch | 17.8 | 461 | 805 | 1,076 | 1.17, 1.23 |  |
|  | `solo` | 3.5 | 12.8 | 20.2 | 34 | 0.57 |  |
|  | `lockstep` | 11.4 | 34.1 | 48.2 | 248 | 0.31, 0.76 |  |
|  | `solo` | 3.2 | 11.7 | 18.7 | 141 | 0.62 |  |
|  | `lockstep` | 17.3 | 75.5 | 164 | 314 | 0.67, 1.75 |  |
|  | `periodic` | 29.0 | 71.8 | 130 | 252 | 0.19, 0.34 |  |
|  | `4a87159` | 19.3 | 98.0 | 248 | 692 | 0.22, 0.54 |  |
| C | `solo` | 3.3 | 12.7 | 22.4 | 74 | 0.49 |  |
|  | `lockstep` | 6.8 | 22.9 | 47.4 | 362 | 0.66, 0.06 |  |
|  | `solo` | 5.4 | 21.0 | 30.4 | 48 | 0.71 |  |
|  | `lockstep` | 5.1 | 16.3 | 54.5 | 316 | 0.28, 0.01 |  |
|  | `solo` | 3.7 | 15.7 | 32.8 | 119 | 0.11 |  |
|  | `lockstep` | 7.2 | 53.7 | 149 | 610 | 0.32, 0.49 |  |
|  | `periodic` | 13.3 | 38.0 | 109 | 245 | 0.48, 0.02 |  |
|  | `4a87159`, with 2 needless epochs | 19.4 | 361 | 784 | 2,439 | 0.32, 0.07 |  |

At `0bc3831`, an hour later. One of set D's client machines had been lost, so it got 45,000 requests/s on 30,000 connections.

| set | mode | p50 | p99 | p99.9 | longest stall | stolen cores | round trip |
|---|---|---|---|---|---|---|---|
| A | `solo` | 6.4 | 156 | 287 | 369 | 0.7 | 4.5 |
|  | `lockstep` | 7.6 | 354 | 608 | 932 | 0.57, 0.15 | 4.0 |
|  | `solo` | 5.4 | 164 | 281 | 386 | 0.79 | 4.6 |
|  | `lockstep` | 15.7 | 350 | 768 | 1,085 | 0.85, 1.97 | 6.8 |
|  | `solo` | 5.9 | 369 | 709 | 1,586 | 0.73 | 4.9 |
|  | `lockstep` | 14.2 | 182 | 325 | 454 | 0.7, 1.76 | 6.7 |
| B | `solo` | 1.6 | 5.8 | 12.2 | 38 | 0.0 | 11.1 |
|  | `lockstep` | 11.1 | 26.5 | 39.6 | 244 | 0.17, 1.09 | 11.9 |
|  | `solo` | 5.7 | 78.1 | 132 | 181 | 1.6 | 13.5 |
|  | `lockstep` | 10.4 | 22.9 | 37.7 | 118 | 0.0, 1.06 | 11.8 |
|  | `solo` | 1.8 | 6.3 | 11.7 | 36 | 0.04 | 11.4 |
|  | `lockstep` | 11.1 | 24.5 | 33.3 | 293 | 0.06, 1.24 | 12.1 |
| C | `solo` | 12.1 | 54.8 | 81.8 | 182 | 2.8 | 7.1 |
|  | `lockstep` | 4.2 | 11.6 | 27.3 | 230 | 0.37, 0.01 | 2.3 |
|  | `solo` | 1.9 | 6.2 | 9.8 | 23 | 0.04 | 2.4 |
|  | `lockstep` | 3.9 | 10.8 | 74.4 | 377 | 0.06, 0.04 | 2.1 |
|  | `solo` | 1.8 | 6.5 | 106 | 323 | 0.01 | 2.2 |
|  | `lockstep` | 3.9 | 11.1 | 66.6 | 234 | 0.01, 0.18 | 2.1 |
| D | `solo` | 7.7 | 26.1 | 39.6 | 137 | 2.47 | 6.1 |
|  | `lockstep` | 10.0 | 28.7 | 173 | 325 | 1.19, 2.1 | 5.2 |
|  | `solo` | 3.5 | 10.4 | 14.7 | 78 | 1.33 | 4.2 |
|  | `lockstep` | 8.2 | 18.7 | 25.3 | 48 | 1.31, 1.23 | 4.5 |
|  | `solo` | 3.1 | 10.0 | 14.0 | 36 | 1.3 | 3.7 |
|  | `lockstep` | 7.1 | 22.4 | 34.9 | 76 | 1.32, 1.19 | 4.0 |

By then each path to set A's first machine froze for up to a second, every few seconds. It was also run at 35,000 requests/s, but we lost those records before reading them.

**Checkpoints are not what makes the tail.** We had guessed so, since the backup's guest stands still in each. So on set D the truly different answers were switched on and off every 2 s.
With them, p50 and p99 were 6.1 and 16.9. Without, and so with no checkpoints, they were 5.9 and 17.2. A ping's were 3.4 and 9.2, and an answer makes one and a half such trips.

## Faults

Each cell is the longest wait of a request that was due within 2 s of the fault. A longer one before the next fault follows it. "Loses power" is a cut and then SIGKILL.
The first three columns are of `6259808`. The others are of `3b7c591`, with the controller's readings logged, in which a queue must show on two paths.

| | A | B | C, fast profile and hearing | A | B | C |
|---|---|---|---|---|---|---|
| the primary loses power | 494 | 514 | 57 | 1,263 | 500 | 446 |
| the backup loses power | 150 | 676 | 56 | 404, later **2,486** | 378 | 189 |
| the primary is killed | 495 | 465 | 58 | **2,300**, later **2,474** | 450 | 415 |
| the backup is killed | 226 | 187 | 73 | 786 | 171 | 128 |
| the primary is frozen | 563 | 510 | 48 | 769 | 539 | 422 |
| the backup is frozen | 146 | 169 | 55 | 210 | 180 | 188 |
| the primary is cut off | 645, later **17,857** | 448 | 57 | 578, later 1,948 | 437 | 473 |
| the backup is cut off | **14,048** | 159 | 51 | 150, later 1,238 | 172 | 136 |
| the primary is not heard | 1,041 | 492 | 63 | 850 | 519 | 475 |
| the backup is not heard | 159 | 164 | 75 | 281 | 174 | 147 |
| the primary hears nothing | 630, later **3,111** | 481 | 463, later **6,504** | 491 | 458 | 572 |
| the backup hears nothing | 198, later **3,363** | 170 | **4,031** | 155 | 168 | 136 |
| the primary is cut from clients | **2,454** | 742 | 1,436 | 1,158 | 735 | 754 |
| the backup is cut from clients | 602 | 1,118 | 1,321 | 907, later 1,745 | 830 | 468 |
| the primary is not heard by clients | 34 | 46 | 280, later 532 | 48, later 1,382 | 44 | 15 |
| the backup is not heard by clients | 1,216 | 534 | 1,454 | 839 | 520 | 540 |
| the primary does not hear clients | 803, later 1,447 | 762 | 804 | 1,183, later **3,577** | 734 | 728 |
| the backup does not hear clients | 203, later 635 | 162 | 49 | 1,690 | 214 | 26 |
| the primary is cut from etcd | 164, later **2,407** | 57 | 35 | 40, later 1,001 | 46 | 28 |
| the backup is cut from etcd | 101, later **5,175** | 37 | 91 | 28, later 1,970 | 55 | 23 |
| the primary loses its guest | 1,294 | 279 | 51 | **30,087** | 239 | 440 |
| the backup loses its guest | 138 | 58 | 70 |  | 82 | 47 |
| the primary has its guest stopped | 1,201, later **10,900** | 959 | 300 |  | 827 | 737 |
| the backup has its guest stopped | **10,447** | 384 | 1,050 |  | 369 | 352 |
| the primary has its guest crawl | **2,515** | 782 | 638 |  | 755 | 804 |
| the backup has its guest crawl | 458 | 457 | 1,042 |  | 463 | 434 |
| the link is cut | 151 | 176 | 46 |  | 153 | 140 |
| the link is cut towards the backup | 163 | 176 | 61 |  | 163 | 138 |
| the link is cut towards the primary | 141 | 144 | 58 |  | 159 | 120 |
| a member of etcd is killed | 184, later 1,702 | 46 | 50 |  | 66 | 15 |
| a member of etcd is cut off | 203 | 45 | 215 |  | 71 | 17 |
| the primary loses power | 954, later **3,965** | 390 | 60 |  | 519 | 365 |
| a switchover | 854 | 212 | 271 |  | 72 | 24 |
| a switchover | 147, later **2,686** | 37 | 34 |  | 60 | 26 |
| a switchover | 215 | 83 | 317 |  | 66 | 39 |
| a switchover | 239, later **2,014** | 63 | 50 |  | 46 | 28 |
| a switchover | 127 | 42 | 53 |  | 65 | 46 |
| everything is cut for 5 s | 11,500 | 14,425 | 7,430 |  | 8,399 | 13,924 |
| everything is cut for 5 s | **15,921** | 9,235 | 7,558 |  | 9,744 | 14,263 |

- **The long stalls of the first and third columns are what [the second path](one-slow-path.md#the-gateways-path-again-a-queue-must-show-on-two-paths) was built for,** but for those of 10 to 18 s. In those, one client machine's path carried almost nothing for 3 to 5 s,
  and its kernel then backed off. The third column's 6.5 s hit all clients at once, and was not traced.
- **Set A lost its state in the fourth column.** Its link froze for most of a second, and the backup was dropped because "the network is full". The schedule killed the primary's guest 6 s later, without checking that the pair was protected again.
  That is a second failure, and it shows what a dropped backup costs. The schedule now checks.
- In the first three columns, five of the twelve clients did not finish their closing check of the cards: one machine was lost, and four were stopped too soon. None had found a wrong answer or a reset.
- The fast profile took a live replica for silent four times in its 1,020 s, once in a switchover. The default never did here. It did on set B, both times that we cut the link to half of what it needed for 1 s.
- One joiner of set A was given up five times running, which led to [bearing its silence](a-resync-outlasts-a-pause.md).

## Hearing and the fast profile

Set D, 240 s each: twice over, the primary lost power, was frozen and was cut off, and the backup lost power. No run had a false alarm.

| | build | the primary's six | the backup's two |
|---|---|---|---|
| default | `dfe28d5` | 386, 424, 434, 486, 496, 426 | 141, 142 |
| fast | `dfe28d5` | 515, 288, 285, 338, 438, 281 | 70, 46 |
| hearing | `dfe28d5` | 198, 535, 628, 632, 495, 206 | 200, 180 |
| | `3b7c591` | 166, 185, 177, 163, 163, 167 | 181, 140 |
| both | `dfe28d5` | 351, 55, 436, 449, 77, 51 | 73, 56 |
| | `3b7c591` | 63, 71, 103, 54, 89, 60 | 73, 308 |

Hearing often did nothing in the earlier build. We take it that the gateway's dips kept pausing the flood, but did not log that. The later build's figures are of three client machines, since the fourth was lost afterwards.

## Churn

Set D with `--churn 500`, protected before the load began, at `3b7c591`. With shared churn the backup "could not keep up" 1.6 s into the measured minute, and with local churn it went during the warm-up.
Neither joined again until the load had ended, since the link carried 175 to 235 MB/s and a joiner computes nothing for itself. p99 was 225 and 1,141, and with local churn one stall lasted **5.3 s**.

## The last build, on crowded hosts

`1f0ce61`, on three new sets. Set F's replicas were 10 ms apart. Their hosts were the busiest that we have met, and got worse during the hour. The faults came first. One that found the pair unprotected was left out.

| | E | F | G, fast profile and hearing |
|---|---|---|---|
| the primary loses power | 491, later 675 | 458 | 1,253 |
| the backup loses power | 220, later 696 | 179 | 58 |
| the primary is killed | 501 | 436, later 684 | 1,928, later **6,075** |
| the backup is killed | 149 | 170 | **4,815**, later **10,362** |
| the primary is frozen | 497, later 855 | 440 | left out, later **9,784** |
| the backup is frozen | 256 | 182 | **6,652**, later **9,170** |
| the primary is cut off | 498 | left out | **4,029** |
| the backup is cut off | 147 | 177 | 842, later 996 |
| the primary is not heard | 568, later 705 | 407 | 584, later 1,330 |
| the backup is not heard | 151, later 920 | 161 | **2,322** |
| the primary hears nothing | 840 | 494 | 871 |
| the backup hears nothing | 147 | 168 | 57 |
| the primary is cut from clients | 892 | 738 | left out |
| the backup is cut from clients | 1,110, later **2,459** | **4,729** | 1,707 |
| the primary is not heard by clients | 151, later 952 | 524 | 37 |
| the backup is not heard by clients | 1,712 | 641 | 1,491 |
| the primary does not hear clients | 828 | 734 | 1,897 |
| the backup does not hear clients | 33 | 43 | 997 |
| the primary is cut from etcd | 17 | left out | left out, later **3,522** |
| the backup is cut from etcd | 46 | 30 | 178, later **2,407** |
| the primary loses its guest | 452 | 251 | 992 |
| the backup loses its guest | 182, later 900 | 78 | 48 |
| the primary has its guest stopped | 913 | 751 | 522, later 868 |
| the backup has its guest stopped | 349 | 349 | 1,958 |
| the primary has its guest crawl | **2,114**, later **2,872** | 773 | 1,742 |
| the backup has its guest crawl | 853, later 1,663 | 457 | **2,201** |
| the link is cut | 214 | 166 | 196, later 1,021 |
| the link is cut towards the backup | 189 | 171 | 130, later **2,523** |
| the link is cut towards the primary | 143, later **2,279** | 169 | 148 |
| a member of etcd is killed | left out, later 994 | 148 | 88 |
| a member of etcd is cut off | 274 | 80 | 334, later 1,037 |
| the primary loses power | 662 | 370 | 928 |
| a switchover | 155 | 58 | 343 |
| a switchover | 140 | 210 | 374 |
| a switchover | 142 | 163 | 123 |
| a switchover | 91 | 39, later 1,540 | 101 |
| a switchover | 122 | 1,084 | 324, later 596 |
| everything is cut for 5 s | 12,097 | 10,231 | **15,288** |
| everything is cut for 5 s | **16,182** | 9,719 | 12,562 |

Each pair gave 69 million answers, with none wrong or missing and no reset. Healthy replicas went twice on E, once of them after everything was cut, three times on F and three times on G.
F's 4.7 s was one client machine's, which got no answer for 2.3 s while the other three got all of theirs.

| set | mode | p50 | p99 | p99.9 | longest stall | stolen cores | round trip |
|---|---|---|---|---|---|---|---|
| E | `solo` | 5.3 | 31.2 | 49.8 | 78 | 0.04 | 1.8 |
|  | `lockstep` | 8.2 | 53.0 | 92.8 | 199 | 0.04, 0.0 | 1.9 |
|  | `solo` | 3.5 | 70.3 | 133 | 479 | 0.06 | 1.8 |
|  | `lockstep` | 5.1 | 74.4 | 128 | 439 | 0.03, 0.0 | 1.5 |
|  | `solo` | 6.0 | 76.5 | 162 | 229 | 0.76 | 3.5 |
|  | `lockstep` | 8.7 | 68.7 | 142 | 487 | 0.77, 0.0 | 3.4 |
| F | `solo` | 1.6 | 26.7 | 390 | 690 | 0.0 | 9.8 |
|  | `lockstep` | 40.6 | 998 | 1,443 | 2,935 | 0.0, 2.87 | 15.3 |
|  | `solo` | 2.9 | 663 | 1,023 | 1,489 | 0.0 | 10.9 |
|  | `lockstep`, with 5 needless epochs | 4.5 | 510 | 851 | 1,820 | 0.0, 3.39 | 18.1 |
|  | `solo` | 2.0 | 759 | 1,309 | 2,880 | 0.0 | 11.3 |
|  | `lockstep`, with 2 needless epochs | 40.6 | 625 | 906 | 1,759 | 0.0, 3.51 | 17.3 |
| G | `solo` | 223 | 1,535 | 1,929 | 3,292 | 2.02 | 8.6 |
|  | `lockstep` | 65.3 | 1,644 | 4,060 | 5,371 | 1.54, 2.42 | 11.7 |
|  | `solo` | 134 | 1,367 | 2,080 | 3,093 | 1.25 | 7.5 |
|  | `lockstep`, with 3 needless epochs | 371 | 3,406 | 6,342 | 9,449 | 1.58, 1.27 | 11.0 |
|  | `solo` | 208 | 1,443 | 2,030 | 2,950 | 1.6 | 8.0 |
|  | `lockstep`, with 1 needless epoch | 31.1 | 19,059 | 28,588 | 30,001 | 0.68, 1.76 | 7.9 |

One of set F's client machines was lost with its records, so its figures are of the other three. In G's last run one client machine's path carried half of its load for 35 s, while the others' median was 12 to 30.
**Twelve of its connections waited for over 30 s,** and the load gave them up, with 46,722 requests.

At an MTU of 1,500, on another set, at `5d9f43b`:

| set | mode | p50 | p99 | p99.9 | longest stall | stolen cores | round trip |
|---|---|---|---|---|---|---|---|
| H | `solo` | 1.9 | 7.0 | 21.2 | 133 | 0.01 | 2.6 |
|  | `lockstep` | 4.9 | 17.0 | 98.6 | 182 | 0.19, 0.06 | 2.5 |
|  | `solo` | 2.9 | 9.6 | 23.7 | 66 | 0.27 | 3.2 |
|  | `lockstep` | 4.5 | 13.1 | 22.2 | 115 | 0.18, 0.01 | 2.3 |
