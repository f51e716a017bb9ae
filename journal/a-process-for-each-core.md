# A process for each core, and the runtime on one of them

**The problem.** A guest's threads [took turns](threads-that-take-turns.md) on one core, which they shared with the runtime. A server that needs 45 µs for a request
(`--work 32`) needs 2.7 cores for the main load, and so could not carry it at all.

## What was chosen

| question | choice | why, and what was not built |
|---|---|---|
| Threads or processes? | A process for each core, all mapping the image. | Tracking a page costs about 2 µs that way, and 30 to 55 µs with threads of one process. Those are an earlier prototype's figures, and were not measured again. `fork` also gives each core its own `Machine` at the same address, so nothing had to become thread-local. |
| Where does the runtime run? | On core 0 alone. A thread is lent to another core as it leaves the runtime, and comes back to enter it. | The other way is to run it on every core, under one lock. That is just as serial. But every core would dirty the runtime's pages, and would need its real descriptors, mappings and notes. As it is, TCP and the files have not changed. |
| How do all stop at one cut? | No batch is taken after a cut, and a signal brings back any thread that doesn't wait. | A parked guest is then what it was on one core: suspended threads in an image. Sending, restoring and failing over have not changed. |
| How is `mprotect` obeyed? | Core 0 brings every thread back, and each core applies the list before it next runs one. | The scavenger does the same before it looks at a page. Otherwise it could punch out a page of zeros just after a thread had written to it. |
| Whose entropy does a thread draw? | That of the connection which this thread last read. | One choice for the whole guest made each approval code depend on the other threads' timing. |

Safety rests on the comparison alone. Nothing about the order of threads crosses the link.

## What failed

**Waiting for every core at the end of each batch** (`ba02c01`). That keeps the twins' clocks equal, and needs no change to the comparator. But a batch of one request uses one core,
so the primary had to gather input while its guest was busy. A batch then lasts as long as its busiest core's share, and the next is as large as that wait made it. Slightly dearer requests make much longer
batches. On a quiet machine of 32 EPYC cores, with `--threads 6 --work 32 --cores 6`, single runs of 8 s, and `machine.spin_us = 3000`:

| | p50 ms | p99 ms | miscompares a second | checkpoints a second |
|---|---|---|---|---|
| `solo` | 0.47 | 1.2 | | |
| `lockstep` | 10.4 | 60 | 1,280 | 37 |
| the same, for 14 s | 4.7 | 26 | 1,520 | 83 |
| with every card equally busy, and so without races | 3.5 | 13.6 | 59 | 43 |
| at half the load | 0.41 | 5.2 | 160 | 76 |
| `periodic` | 7.7 | 20 | | 141 |
| `lockstep` with the default `spin_us` of 200 | 17.8 | 263, and the backup was dropped | | |

I had expected races to be the trouble. They are frequent: 2.5% of answers. But the bar of 10 ms was missed without them too.

So now core 0 takes later batches while threads are at work, and reports a batch as consumed when the threads that it woke have all waited again. Each report says how far ahead the guest
was, so that the comparator doesn't call the twin's answer missing too soon. The gathering is gone. The price is that twins' threads may read the clock in different batches.

**Yielding while a core is awaited, and timing turns by core 0's own clock.** On a machine with twice as many runnable threads as processors, each call then waited for a whole time slice, and p50 was 0.5 s at 3,000
requests/s. Core 0 now sleeps on a futex, and asks Linux how much time the core has used. That gave 4 ms. But at 20,000 requests/s answers still took 10 s, because every call needs two processes
to be running. So core 0 now takes a thread back if its core hasn't begun it within 20 µs, and runs it itself until that core shows up.

**Letting a core sleep after 200 µs,** as core 0 does. That is the table's last row. Cores now poll for 3 ms.

## Where it stands

With overlapping batches, one run of 10 s gave a p99 of 5.3 ms. [Two more changes](short-stretches-stay-on-core-0.md) followed, and [these are the figures](runs-before-storage.md#several-cores-headroom-and-churn). The table above is of the earlier one, which also gave p99s of 1.1 ms for the main load
with `--threads 4 --cores 4` and no work, and 1.7 ms for 150,000 requests/s in `solo`.

On a machine with twice as many runnable threads as processors, these pass at `--inject all`:

- `tests/system/test_cores.py`. Whole images are compared at every checkpoint and through two failovers, under memcached on four cores, and under threads that race, map, unmap and protect. The authorizer goes through every fault of a
  replica. The planted bug `core_not_tracked` is caught.
- Once, by hand: a JVM with a thread pool on four cores, through checkpoints and two failovers. It saw four processors and chose G1.

Other system tests were run by hand with `--cores 3 --threads 4` forced on them:

| tests | outcome |
|---|---|
| of threads, Redis, failovers and switchovers | All passed. |
| random faults with a spare | It failed once on field 7, when the machine's clock stepped by 16 s. The same schedule then passed. |
| every fault in periodic mode | **It has not passed.** In each of four runs the machine's clock stepped by 16 to 24 s, and the wrong answers that the load listed were all in field 7. |
| of the warm spare | Three of four failed, because the spare never became warm. Races kept checkpoints coming, and each compared whole images for about 0.5 s. All four passed with less load and no busy cards. |

On one core, `guest_cost` gave 1.77 to 2.25 µs a request before (`639c803`) and 1.70 to 2.54 after (`6cc77c2`), in seven alternating runs on that machine. Pages changed for each request went
from 1.018 to 1.020. The main load was not compared.

The test of `mprotect` fails if the other cores are not stopped, or if they are not told of the change. [A review](a-review-of-several-cores.md) added more.

## Next

1. **Core 0** serves every call and all of TCP, and is the limit on the rate. The primary's main loop is close behind it.
2. **Each core maps each page for itself,** so a card's first use on each core costs a fault more. A resync protects the image once for each core, one after another.
3. **One core that Linux deschedules holds all the others up,** once 128 batches are open.
