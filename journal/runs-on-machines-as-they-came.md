# Runs on machines as they came

Every run behind [an earlier page on separate machines](runs-on-machines-before-storage.md), which describes the machines and the load. Times are in ms.
None was turned down, unlike in [the earlier runs](runs-on-machines-that-were-tried-first.md). "The final build" is `671ebf5` with the change of `2063d94`.

## Comparing the designs

One set of machines, 60 s each, in this order. By the last run, of 20 s, the host was taking over a core from the primary, so these rank little.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| the backup releases, `8a9bf1a` | 5.9 | 21.6 | 78.6 |
| `solo` | 2.5 | 11.1 | 18.1 |
| the primary releases, with the compact link, `ade6927` | 6.0 | 14.8 | 29.1 |
| `4a87159` | 8.0 | 40.4 | 89.7 |
| `8a9bf1a` | 7.0 | 35.4 | 60.0 |
| `ade6927` | 8.3 | 40.9 | 62.7 |
| `solo` | 12.5 | 37.2 | 56.4 |

## The first faults, at `4609898`

Two pairs side by side, for 1,120 s. In 20 s of `solo`, the machines that were 2 ms apart had a p99 of 136 and 7.2, and the others 13.5 and 13.8.
The weak one did carry the load, so it was given all of it. Each pair gave 75.7 million answers, with none wrong and no reset.

A stall is the longest wait of any request until the next fault. Protection is counted from when the fault was due, and the later ones came up to 3 s late.

| 2 ms apart | stall | epochs | protected after, s | 10 ms apart, if not the same | stall | epochs | protected after, s |
|---|---|---|---|---|---|---|---|
| primary loses power | 496 | 1 | 10.2 |  | 490 | 1 | 9.5 |
| backup loses power | 763 | 1 | 10.2 |  | 604 | 1 | 8.9 |
| primary is cut off | 329 | 1 | 9.6 |  | 443 | 1 | 9.2 |
| backup is cut off | 681 | 1 | 10.5 |  | 557 | 1 | 9.1 |
| primary is not heard | 472 | 1 | 9.7 |  | 503 | 1 | 9.1 |
| backup is not heard | 190 | 1 | 9.6 |  | 812 | 1 | 8.9 |
| primary hears nothing | 418 | 1 | 10.5 |  | 636 | 1 | 9.0 |
| backup hears nothing | 571 | 1 | 11.4 |  | 595 | 1 | 10.0 |
| primary is cut from clients | 767 | 1 | 6.1 |  | 771 | 1 | 5.3 |
| backup is cut from clients | 1,934 | 0 | 4.6 |  | **5,296** | 0 | 4.4 |
| primary is cut from etcd | 66 | 0 | 4.6 |  | 138 | 0 | 4.5 |
| backup is cut from etcd | 71 | 0 | 4.6 |  | 486 | 0 | 4.7 |
| primary is frozen | 555 | 1 | 11.9 |  | 481 | 1 | 10.7 |
| backup is frozen | 723 | 1 | 11.3 |  | 389 | 1 | 8.6 |
| primary's guest is killed | 732 | 1 | 7.5 |  | 510 | 1 | 6.3 |
| backup's guest is killed | 555 | 1 | 7.5 |  | 723 | 1 | 6.2 |
| primary's guest is stopped | 797 | 1 | 6.4 |  | 835 | 1 | 6.7 |
| backup's guest is stopped | **5,120** | 1 | 11.0 |  | **3,079** | 1 | 7.1 |
| link is cut | **4,455** | 1 | 14.4 |  | 777 | 1 | 9.8 |
| link loses what the primary sends | 1,731 | 1 | 10.2 |  | 580 | 1 | 10.1 |
| link loses what the primary sends | 811 | 1 | 10.6 | link loses what the backup sends | 646 | 1 | 10.3 |
| member of etcd loses power | 79 | 0 |  |  | 109 | 0 |  |
| member of etcd is cut off | 77 | 0 |  |  | 97 | 0 |  |
| backup is cut off, and loses power | 555 | 1 | 13.6 | primary is cut off, and loses power | 516 | 1 | 11.4 |
| backup is cut off, and loses power | 693 | 1 | 14.4 |  | 629 | 1 | 12.8 |
| primary is killed | **8,802** | 1 | 15.7 |  | 516 | 1 | 13.9 |
| backup is killed | 1,315 | 1 | 15.4 |  | 983 | 2 | 14.9 |
| primary is not heard by clients | 406 | 0 |  |  | 148 | 0 |  |
| primary is not heard by clients | 368 | 0 |  |  | 216 | 0 |  |
| backup does not hear clients | 302 | 0 | 6.0 |  | 113 | 0 | 6.2 |
| backup does not hear clients | 611 | 0 | 6.1 |  | 89 | 0 | 6.2 |
| link is cut | 718 | 1 | 10.4 |  | 637 | 1 | 10.9 |
| everything is cut | 10,288 | 1 | 11.0 |  | 9,050 | 1 | 12.2 |
| everything is cut, within etcd too | 9,997 | 1 | 7.9 |  | **15,098** | 1 | 12.2 |

Switchovers stalled for 58, 135, 420, 144, 184 and 138 at 2 ms, and for 154, 133, 111, 142, 108 and 74 at 10 ms.

- **A backup that was cut from the clients** lost what it sent before it began its detour, and nothing asked for that again. The detour also put every answer across the primary's network twice.
  Now the guests send again, and a backup whose detour meets a full network is dropped. Dropping it always would be simpler, but it would give up the second copy of the state where there is room to keep it.
- **A released backlog overflowed the tunnel's queue,** because the pace followed a guest that was catching up. The primary's device dropped 102,346 frames in five faults, and the pace [now follows the load](one-controller.md).
- **The weak machine, once alone, stayed full** for 14 to 22 s. Each client machine in turn then got almost nothing for half a second or more.
- A healthy backup was dropped at 10 ms, 5 s after it had joined, as "the link to the backup is too slow". Answers had taken 150 to 230 for over a second. The cause was not found.
- A backup whose guest had died was reported as a lost link. It now gives the true reason.

Two short runs tried the detour's fix on the same machines, with the stronger of the near pair as primary, and before the pace was mended:

| longest stall | 2 ms | 10 ms |
|---|---|---|
| the backup is cut from clients, for 4 s and for 15 | 1,946, 1,374 | 1,806, 1,260 |
| the backup's guest is stopped | 3,143, 1,663, 1,702 | 2,248, 2,002, 1,576 |
| with `max_frames_per_s` at 120,000: cut from clients | 780 | 627 |
| and its guest stopped | 1,316, 983, 1,981 | 1,450, 946, 917 |
| and its guest killed | 281 | 204 |

In that last run at 10 ms there was also a stall of 915 between two faults.

## The faults again, on the final build

The same machines, for 1,010 s. Each pair gave 68.7 million answers, and none was wrong.

| 2 ms apart | stall | epochs | protected after, s | 10 ms apart, if not the same | stall | epochs | protected after, s |
|---|---|---|---|---|---|---|---|
| primary loses power | 1,006 | 1 | 11.8 |  | 1,179 | 1 | 9.5 |
| backup loses power | 187 | 1 | 10.9 |  | 236 | 1 | 8.2 |
| primary is cut off | 713 | 1 | 10.4 |  | 679 | 1 | 8.7 |
| backup is cut off | 536 | 1 | 10.6 |  | 213 | 1 | 8.7 |
| primary is not heard | 566 | 1 | 10.6 |  | 1,848 | 1 | 9.0 |
| backup is not heard | 162 | 1 | 10.8 |  | 175 | 1 | 11.6 |
| primary hears nothing | 682 | 1 | 11.1 |  | 648 | 1 | 9.0 |
| backup hears nothing | 213 | 1 | 11.3 |  | 195 | 1 | 9.1 |
| primary is cut from clients | 812 | 1 | 6.7 |  | 807 | 1 | 5.0 |
| backup is cut from clients | 637 | 1 | 7.2 |  | 436 | 1 | 5.1 |
| primary is cut from etcd | 113 | 0 | 4.8 |  | 62 | 0 | 4.6 |
| backup is cut from etcd | 107 | 0 | 4.6 |  | 71 | 0 | 4.6 |
| primary is frozen | 685 | 1 | 14.8 |  | 340 | 1 | 9.1 |
| backup is frozen | 1,267 | 1 | 10.4 |  | 245 | 1 | 8.2 |
| primary's guest is killed | 1,490 | 1 | 6.7 |  | 404 | 1 | 5.5 |
| backup's guest is killed | 181 | 1 | 6.9 |  | 189 | 1 | 5.4 |
| primary's guest is stopped | 830 | 1 | 8.5 |  | 741 | 1 | 6.2 |
| backup's guest is stopped | 1,388 | 1 | 8.5 |  | 1,064 | 1 | 6.4 |
| link is cut | 547 | 1 | 10.8 |  | 175 | 1 | 8.6 |
| link loses what the primary sends | 624 | 1 | 11.0 |  | 204 | 1 | 9.4 |
| link loses what the backup sends | 304 | 1 | 11.3 |  | 178 | 1 | 9.4 |
| member of etcd loses power | 339 | 0 |  |  | 137 | 0 |  |
| member of etcd is cut off | 174 | 0 |  |  | 51 | 0 |  |
| primary is cut off, and loses power | 434 | 1 | 15.0 |  | 421 | 1 | 12.6 |
| backup is cut off, and loses power | 302 | 1 | 14.8 |  | 266 | 1 | 18.0 |
| primary is killed | 990 | 1 | 15.1 |  | 443 | 1 | 12.7 |
| backup is killed | **2,102** | 1 | 15.9 |  | 194 | 1 | 12.8 |
| primary is not heard by clients | 1,342 | 1 | 10.2 |  | 260 | 1 | 8.5 |
| primary is not heard by clients | 82 | 0 |  |  | 257 | 1 | 8.0 |
| primary does not hear clients | 1,524 | 2 | 9.6 | backup does not hear clients | 278 | 0 | 7.7 |
| primary does not hear clients, just after a join | **2,070** | 1 | 9.8 |  | 764 | 1 | 8.4 |
| link is cut | 196 | 1 | 13.1 |  | 281 | 1 | 12.5 |
| everything is cut | 8,517 | 1 | 14.4 |  | 14,356 | 1 | 13.4 |
| everything is cut, within etcd too | 11,253 | 0 | 9.2 |  | **16,255** | 1 | 9.0 |

Switchovers stalled for 95, 36, 68, 51 and 81 at 2 ms, and for 106, 77, 74, 89 and 74 at 10 ms.

- Both stalls over 2 s came with the weak machine as primary. So did the one needless epoch, "the link to the backup is too slow", which came 5 s before the second of them.
- The stall of 1,848 came 9 s after its fault, and to one client machine of four, which got almost nothing for a second. Two more of 1,595 and 1,169 hit the same machine between faults.
- **In the last cut, 36 and 155 connections were lost,** with 131 and 418 requests. In each pair they were all one client machine's, whose own kernel reported them as timed out. They ended
  1 to 9 s after the cut began, when about 975 s old. Linux gives up 924 s after its first repeat, so a guess is that it still counted from a repeat in the run's first minute.
  The first run had such a cut at about the same age, and lost none. In a lab we set the clients' `tcp_retries2` to 6, which makes that time 25 s. We put 900 connections through an outage, a takeover or a drop,
  and cut everything 30 s later. None was lost. That was without load or loss, so the next thing to try is a client whose own device drops packets.
  That was not it: see [what was](a-resend-echoes-no-timestamp.md).

## Latency, on the final build

Runs of 60 s, in this order within each set. Stolen time is in cores, of the primary and then the backup.

| set | requests/s | mode | p50 | p99 | p99.9 | longest stall | stolen |
|---|---|---|---|---|---|---|---|
| first | 60,000 | `solo` | 1.8 | 7.5 | 31.2 | 93 | 0.03 |
| | | `lockstep` | 3.0 | 7.8 | 38.8 | 274 | 0.02, 0 |
| | | `solo` | 1.8 | 4.9 | 8.7 | 21 | 0.02 |
| | | `lockstep` | 2.9 | 7.6 | 111 | 347 | 0.01, 0 |
| | | `solo` | 1.6 | 4.9 | 11.7 | 42 | 0.03 |
| | | `lockstep` | 2.8 | 7.7 | 13.4 | 108 | 0.03, 0 |
| | | `periodic` | 8.2 | 29.0 | 48.5 | 164 | 0.06, 0 |
| | | `4a87159` | 9.0 | 42.2 | 67.6 | 150 | 0.10, 0 |
| second | 60,000 | `solo` | 5.2 | 172 | 236 | 344 | 0.64 |
| | | `lockstep` | 7.7 | 1,242 | 2,148 | 2,616 | 0.50, 0.02 |
| | 50,000 | `solo` | 4.3 | 277 | 443 | 621 | 0.31 |
| | | `lockstep`, which dropped its backup once | 5.7 | 776 | 1,334 | 1,777 | 0.21, 0 |
| | | `solo` | 3.4 | 1,258 | 1,602 | 2,247 | 0.05 |
| | 33,000 | `solo` | 1.6 | 5.1 | 12.0 | 80 | 0.06 |
| | | `lockstep` | 2.9 | 6.9 | 11.8 | 28 | 0.15, 0.15 |
| | | `solo` | 1.4 | 3.8 | 7.2 | 21 | 0.04 |
| | | `lockstep` | 2.8 | 7.1 | 11.0 | 56 | 0.03, 0.27 |
| third, MTU 1,500 | 60,000 | `lockstep` | 4.5 | 25.2 | 99.1 | 159 | 0.05, 0.21 |
| | | `solo` | 2.1 | 16.7 | 30.9 | 114 | 0.09 |

33,000 is five sixths of a guess at what the second set could carry, which was not measured. In the third set, one client machine's host took over half a core, and that client's p99 was 31 and 25.

**The first run at 50,000 reported 19,899 wrong answers,** as repeats of a card's sequence number. We had interrupted the run before it with SIGTERM, after which the load goes on to check its cards, and its log shows connections being reset.
So we take it that two loads used the same cards. The next interruption used SIGKILL, and no other run had a wrong answer.

## The fleet, on the final build

Ten pairs and two spares. The first load, of 120 s, ended before its fault came: the machine that was then destroyed was a backup by that time. So a second load of 60 s followed, with one spare, and pair 3's primary was destroyed after 18 s.
Neither had a wrong answer or a reset. These machines were not run in `solo`.

| pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| first load: p99 | 13.5 | 138 | 8.3 | 11.0 | 108 | 8.4 | 8.7 | 784 | 10.1 | 8.6 |
| longest stall | 674 | 674 | 114 | 279 | 467 | 166 | 138 | **2,917** | 180 | 119 |
| needless epochs | 1 | | | | | | | 1 | | |
| second load: p99 | 10.0 | 101 | 240 | 37.7 | 31.5 | 20.8 | 12.0 | 482 | 721 | 9.0 |
| longest stall | 137 | 391 | 928 | 150 | 127 | 249 | 697 | 1,026 | 1,816 | 144 |
| needless epochs | | | | | | | 1 | | 1 | |

Pair 8 dropped its backup as "the link to the backup is too slow". The other three were takeovers, because "the primary could not reach the clients". In the first load, pair 5's host took three cores from its primary.
