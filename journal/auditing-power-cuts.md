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

## The audit stopped its own load

`power-compacting` has [since made its 45 cuts](bugs/319-a-crowded-disk-misses-the-promised-times.md). After 663 s its background load sent nothing more, and at the end it reported a stall of 338 s. The audit's own clients were served all the while.
We first took that for a connection that a cut had left hanging. But the load prints a line each second, into a pipe that the audit read only at the end, so it stood still once that was full. The audit now drains the pipe.

## With the faster recovery

Each trial ran once, on a host with a load of 12 to 25. No answer was lost or wrong, and no connection was reset. The other four trials were not repeated.

| trial | seed | cuts | longest until serving, s | until protected, s | |
|---|---|---|---|---|---|
| a tenth different | 99605 | 45 | 2.1 | 2.6 | every promise held |
| three cores | 499502 | 45 | 2.2 | 3.0 | every promise held |
| compacting | 835192 | 45 | 11.0 | 17.0 | failed, by the above and by one stall of 2.12 s |

## All seven, on a crowded host

`./run audit power-all --at-once 2 --seed 620087` at `b5e030a4`, on 16 of the 32 cores of a host whose load was 70 to 160. **In 315 cuts no answer was lost or wrong. Three trials failed on their times.**

| trial | longest until serving, s | until protected, s | |
|---|---|---|---|
| plain | 3.4 | 4.2 | P3 broken in 34 checks |
| 2 ms apart, slower disks | 2.9 | 3.6 | every promise held |
| with a spare | 3.1 | 3.6 | every promise held |
| three cores | 3.6 | 3.9 | every promise held |
| a tenth different | 3.3 | 4.1 | P3 broken in 7 checks |
| periodic | 2.3 | 2.6 | every promise held |
| compacting | 17.5 | over 60 | P3, P6 and P7 broken, and P1 once |

- **Plain, and a tenth different.** We read the logs at the first complaints of each. Within three seconds of the service's return, the backup had taken over from a primary that "kept standing still", as it waited for processors.
  Clients were then still in their backoff from the outage. One that lost its try to that takeover would wait twice as long again, which fits the longest wait, of 21 s. We did not find that try in the capture.
- **Compacting** took 29 minutes, in which a disk was called slow 31 times, and some clients gave up after 60 s. That is [bug 319](bugs/319-a-crowded-disk-misses-the-promised-times.md).
- **Its complaint of P1** was an offer of window that ended two bytes early. The capture shows a question to the client, two bytes behind an ACK that had never left. That is [bug 217](bugs/217-a-new-backup-took-back-some-window.md).

After the fix of bug 305, which cost crowded pairs needless takeovers, the plain trial and that with a tenth different ran again, with the same seed. Every promise held in their 90 cuts: the service returned within 2.3 s, and was protected within 2.7.
The host's load was then 70 to 80, so that doesn't prove that the fix is what helped. The compacting trial was not repeated.

## The complaint of P5, and failed syncs

`power-cores --seed 976847` at `af10064e`, on four cores that it mostly shared with two other labs: every promise held in 45 cuts. The first run's records are gone, so its complaint of P5 can't be traced.
By inference it was no second speaker. The judge also complains of P5 when the address moves more often than the faults explain, and that pair changed primary again and again.

`syncs-checkpoint` and `syncs-log`, seed 353382, at `af10064e`: **in 156 cuts and 90 restarts without a reboot, no answer was lost or wrong.** The load got all of its 8.4 million answers, with no reset. Both trials failed all the same:

- P3 had 293 complaints. All fell in the three minutes in which we ran four labs on four cores, and the logs that we read show the waits for processors.
- Six dials in each failed in the audit itself, whose ports had come round to those of its lasting connections. It now keeps off those.

`syncs-checkpoint-far` and `syncs-log-far`, with the same seed, at `4a799389`: **in 156 more cuts and 90 restarts, no answer was lost or wrong, and nothing was reset.** That makes 312. Both ran at once on three cores, beside other labs and builds, on a host with a load of 100 to 170. Both failed all the same:

- P3 had 602 and 255 complaints, and the longest wait outside an outage was 4.3 s. They were not traced.
- In the first, one connection of the background load got nothing for 60 s, and the load gave up 10,350 requests. That counts against P6 and P7. It fits [a timer that has doubled through one outage after another](one-judge-of-the-latest-state.md), but the capture was not read.
- The service was back within 7.1 s of each cut, and protected within 20.1.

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
