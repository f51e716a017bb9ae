# Faults on real processes

The simulator and the model drive the protocol. These tests drive everything else too: the kernel, the guest's
process, etcd and Linux's own TCP. [docs/promises.md](../docs/promises.md) says which test holds which promise.

## How a fault is judged

A fault is held for 2.2 s before it is undone, or a pair that recovered only because of the undoing would pass. The
test also says which replica must be serving by then. One random fault in three is undone within 0.35 s, to race with
the timeouts that it started. The next comes once the pair has been protected for 1.1 s, and etcd is healthy.

Silence is judged by a capture at the switch, while clients ask for the address by ARP. The capture of an old primary
has a twin test with the fence taken out, which must hear it.

## What they found

| finding | how it showed | fix |
|---|---|---|
| **A killed guest could lose the service's state.** A dying process loses its memory before its exit is announced. A scan that failed in between was reported as a lost link, so the replica without a guest went alone or took over, and its healthy twin threw its state away. | Three of the first 63 tests run, on both primary and backup. Neither the simulator nor the model has a scan that can fail. | A failed scan of a process that has gone is the guest's death. A test now kills 30 guests that are scanned every millisecond. |
| **In periodic mode a frozen guest on the backup went unnoticed,** and both replicas said `protected`. That guest is always parked, so it never lags. | `pause-guest backup` began no new epoch. | The backup asks whether its guest is stopped each time that it scans it. A cgroup's freezer would still not show. |
| **A redial from the same port took over 2 s.** Its RST and SYN both went to the dead machine. The SYN came again after 1 s and was challenged; the client reset the old connection, and waited another second. | Stalls of 2.06 s with one failover, and 3.2 s with two, in a redialling storm. | The guest keeps a challenged SYN, and answers it as soon as that reset arrives. Such a redial now takes about 1 s. Sending an ACK on every connection at takeover would be quicker, but puts 40,000 packets ahead of the answers; it was not tried. |

One test was wrong. The search for card data in logs first ran its failovers with `verify = true`, which sends the whole
image at each checkpoint: 1% of answers differing gave stalls of a second before any fault, and 4.7 s at worst. It is now
two tests: failovers within the 2 s limit, and verifying with a planted bug, so that its complaint is in the log too.

## The soak

`./run bench soak` at commit 87e77e5, with fault seed 3834002603: 200 faults, 2,000 connections and five new ones a
second, 5,000 requests/s, 0.1% truly different, 256 MiB, `--inject all`. Its 3,555,482 answers had no wrong one and
no reset. The 32 cores were shared, at load averages of 25 to 56.

```
                                 request's stall, ms          dial's stall, ms   undone to protected, ms
fault                count   least   p50   p90  most   least   p50   p90  most   least   p50   p90  most
any, soon undone        53       3   105  1015  1661       0     3  1012  1030       1   648  1047  1608
cut arbiter              3       5     9    32    32       0     7     7     7       1     1     1     1
cut arbiter-leader       3       5    20    35    35       2     4    12    12       1     1     1     1
cut arbiter-member       5       7    19    29    29       2     6    13    13       1     1     4     4
cut backup               8     101   112   119   119       1    52   111   111     622   885  1119  1119
cut clients             11    1010  1022  1033  1582    1010  1022  1027  1031       1     1     2     3
cut link                 8     100   111   122   122       0    78   103   103     926  1359  1603  1603
cut one-way              6     103   124   171   171       0     3   164   164    1175  1331  1652  1652
cut primary              8     213  1012  1014  1014       0  1011  1014  1014     666   926  1290  1290
kill arbiter             3      18    21    36    36       5     5     5     5       1     1     2     2
kill arbiter-leader      4       3    13   250   250       1     5   177   177       1     2     3     3
kill arbiter-member      7       3     6    32    32       0     1     4     4       1     1     1     1
kill backup              9     101   112   126   126       1    31   115   115    1027  1287  1993  1993
kill primary             9     218  1019  1031  1031       4  1018  1031  1031     924  1404  1590  1590
kill-guest backup        8      10    36    79    79       1     3     7     7       1     1    52    52
kill-guest primary       6     218   228   441   441       2    17    34    34       1     1     1     1
pause arbiter            4       6    24    30    30       1     8    10    10       1     2     2     2
pause arbiter-leader     5       4     7    23    23       0     1     4     4       1     1     2     2
pause arbiter-member     4       4    29    37    37       1     7    10    10       1     1     1     1
pause backup             9     105   116   129   129       0    20    99    99     695   866  1098  1098
pause primary            6     219  1010  1030  1030       0  1010  1030  1030     703   817   952   952
pause-guest backup       8      19    54    83    83       1     9    55    55       1     2     4     4
pause-guest primary     13     563  1011  1034  1036     174  1007  1032  1034       1     1     5    10
all                    200       3   112  1019  1661       0     7  1018  1034       1    10  1290  1993
```

- The stalls near 1,020 ms are clients that dialled into the gap, and their first requests: Linux repeats a SYN after 1 s.
  With no new connections, 60 faults gave 212 to 438 ms for a lost primary, 553 to 559 ms for its frozen guest,
  654 to 676 ms for `cut clients`, and 101 to 109 ms for a lost backup or link.
- The two longest came in turn, while all the system tests ran beside the soak. `cut clients` took 0.8 s to be noticed,
  so clients waited for their third retry: 1,582 ms. In the next fault a few connections took up to 1,661 ms although
  the takeover was prompt. Their own timeouts had probably grown in the first; that was not confirmed.
- A time to protection of 1 ms means that the pair had mended itself before the fault was undone.

| other runs, all with no wrong answer or reset | faults | longest stall, ms | longest until protected, ms |
|---|---|---|---|
| The same, some commits earlier | 200 | 1,073 | 2,116 |
| 40 ms to the clients, 2 ms between replicas, 5% different, a fifth redialling | 45 | 1,292 | 1,723 |
| Periodic mode, a spare, a fifth redialling | 60 | 1,311 | 364 |
| 4 GiB, 10,000 connections, 15,000 requests/s | 18 | 1,033 | 11,801 |

A first run with 4 GiB stopped at its ninth fault, when a join took over the 10 s that the soak then allowed any guest.
Joins of that size took 6.5 to 17.6 s on the busy machine. It now allows 10 s for each GiB.

### Again, after the work on speed

At e46c1d5, with the fuzzers and the audit running beside it: 200 faults and 3,182,520 answers, none wrong, and no reset.

| ms | least | median | p90 | longest |
|---|---|---|---|---|
| stall | 1 | 109 | 1,024 | 1,644 |
| from undoing the fault until protected | 0 | 368 | 785 | 1,447 |

Losing the backup cost 99 to 130 ms, or up to 621 ms if only its guest hung. Losing the primary cost from 215 ms, but
about 1,020 ms whenever one of the five new connections a second was caught dialling. The longest was among the
faults that were undone again almost at once.

### A dial that two faults hit

A random schedule (seed 3900336154) once failed with a stall of 2,046 ms. The primary was killed, and 1.05 s later its
successor was cut from the clients. The stall is two of Linux's SYN timeouts: a new connection lost its SYN to the first
fault and the repeat to the second. Each takeover was prompt. The schedule means to wait until a fault has worked itself
out, but waited only 0.7 s after protection, which is less than that timeout. It now waits 1.1 s. The 2 s limit, the load
and the faults are unchanged. The soaks above ran with 0.7 s.

That diagnosis is inferred from the logs' times; there was no capture. Someone who didn't make the change agreed with it,
and found the test as strict about P3, though it no longer tries faults 0.7 to 1.1 s after protection returns. The same
schedule then ran with a longest stall of 1,028 ms.

The test of core dumps later failed in the same way, with 2,049 ms. It crashed replicas without waiting for that timeout, and two
takeovers came 1.032 s apart, one second after the dial began and one before it ended. It now waits as the schedules do.

## Not tested here

Faults at the full 40,000 connections and 60,000 requests/s, which are left to `./run bench failover` and [the audit](independent-review.md#the-closing-audit). Real machines, whose
disks and switches fail in more ways. A guest that hangs by spinning, where these tests stop it with a signal.
