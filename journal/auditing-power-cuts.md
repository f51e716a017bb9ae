# Auditing power cuts

The first run of `./run audit power-all --at-once 4 --seed 976847`, on the first build that could come back from a disk. The host had 32 cores and a load of 50 to 97, from other work.
Six of the seven labs ran, with 45 cuts each. **In those 270 cuts no answer was lost or wrong, and no connection was reset.**

| trial | longest until serving, s | until protected, s | P3's complaints | after the judge was mended |
|---|---|---|---|---|
| plain | 2.7 | 4.0 | 27 | 0 |
| 2 ms apart, slower disks | 2.6 | 4.3 | 1 | 1 |
| with a spare | 3.7 | 4.6 | 61 | 0 |
| a tenth different | 4.8 | 7.5 | 53 | 0 |
| periodic | 5.1 | 7.7 | 22 | 0 |
| three cores | 3.1 | 6.8 | 1,185, and one of P5 | 425, and that one |
| compacting | never started | | | |

## What failed

**A backup could not join a primary that rewrote 100 MiB a second.** With no client at all, each resync stood still and was given up, for 180 s. So the trial that was to cut the power during compactions did not run.
At `1deecf8` the backup joins, and a shortened trial made four cuts, with service 3.2 to 7.7 s after each. But after the first, the pair dropped its backup again and again, and was still unprotected after 60 s.
That trial ran out of time before its judges did, so **power cuts during compactions have yet to be checked.**

**The judge was wrong about slow readers.** After a long outage it dates a connection's later waits back to the outage's start, to excuse a client that waits for its own timer. It did that to every wait, until the connection's old requests were answered.
A slow download went on for many seconds, in waits of 0.1 s, and each was then found late. Now only a wait of over 2 s that meets no outage of its own is dated back. The last column is the same records, judged again.

**One client waited 2.8 s, three seconds after the service was back.** A failover had taken one of its segments, and the power cut a later one. It repeated the first after 5.2 s, got that answer, and repeated the second only when its doubled timer ran out.
That is Linux's timer after two faults, but the judge does not model it, and was left as it is.

**On three cores the pair changed primary again and again between cuts.** Its log says that the guests waited for processors, and each in turn was taken for stuck. We take that for the host's load, but have not repeated it on a quiet one.

## Sicknesses that end in death

`./run audit deaths --seed 806496` at `93bfc5c`, with storage, on a host with a load of up to 130. In 29 deaths nothing was lost or reset, and the longest stall was 1.96 s. The trial failed all the same:

- One kill stalled clients for 490 ms, where 400 are allowed.
- After the backup's guest was stopped, the primary had 300 ms left to pair. The warm spare's first checkpoint came later, so the primary went alone.
- A second after a new pair had formed, its backup took over from a primary that the host kept stalling. No spare was left, so it served alone.

## At the main load

`./run bench stored power-cut --seconds 15`, three runs on an idle 32-core VM, before [the lab's drive put off its discards](the-labs-disks.md). Each was cut short after 130 s, and the first gave no figures.
The other two had a p50 of 18 ms and a p99 of 495 and 531, wrote 1,500 to 1,600 bytes a request, and were protected for 82% of the time. After the cut they served within about 13 s of their start, nearly all of it spent loading.
Neither was protected again before its run was ended. A first join took 17 to 29 s.

With the discards put off, at `e6a658a`, two runs of `stored` for 20 s gave a p50 of 23 and 14 ms, a p99 of 54 and 45, and 1,950 and 1,850 bytes a request. Both were protected throughout, and the host stole 0.1 and 7 s.
So the lab's drive had caused most of that p99. The target of 5 ms is still missed about tenfold.

One run of `power-cut` there served 14 s after the machines had started. The lone primary then had to carry the load, its own disk and a resync. It called its disk slow, its receive buffers filled, and it was still unprotected when the run was ended, over a minute later.
The target is 30 s. The mend for joins that stand still came later, and these runs have not been repeated with it.
