# The store's thread and the senders stay awake between commits

**The problem.** With no search in the pause, the main load's whole p99 was the disks' stage: 4 ms, where its median was 0.6. The store's thread and the senders waited for a core for a seventh of the time, while most cores were idle.

**The cause** is the scheduler. These machines' kernel (`sched_vcpu_pack=15`) wakes a thread that is seldom busy on a core that is already running, to spare the hypervisor. If a thread spins there, the woken one may wait for the next tick.
One thread that only wrote and synced showed it. Beside a spinner of another session on its core, each flush took 3.5 ms, and all of that was queueing. With the spinner yielding it took 0.08.
That the packing goes by how busy a thread is, we infer from the setting and from the table below.

*A wrong guess:* that the flush waits for the core which takes the disk's interrupts. A spinner there changed nothing.

## The trials

`./run bench stages --fill --disk plain --cards 1048576 --seconds 4`, on 32 cores that ran nothing else, with under 0.05 s stolen. The build had switches, and skipped the search. Its image threads still slept between cuts.
**Each row is one run,** so only large differences count. The first three columns are p50 / p99 / p99.9 in µs.

| | the store wakes | it syncs | a sender wakes | the disks' stage, ms | clients' p99, ms |
|---|---|---|---|---|---|
| as it was | 45 / 364 / 3,044 | 255 / 701 / 2,993 | 44 / 618 / 2,302 | 0.51 / 2.75 | 7.1 |
| the same again | 45 / 428 / 3,215 | 258 / 716 / 2,935 | 42 / 640 / 2,456 | 0.51 / 3.01 | 6.0 |
| every spinner yields | 49 / 285 / 3,529 | 277 / 905 / 3,209 | 43 / 531 / 2,939 | 0.51 / 2.62 | 6.4 |
| each woken thread has a core | 41 / 234 / 2,805 | 320 / 792 / 3,366 | 37 / 567 / 2,843 | 0.51 / 2.88 | 5.7 |
| they may use only the cores that were lately idle | 48 / 469 / 3,016 | 326 / 1,136 / 4,087 | 46 / 744 / 3,040 | 0.59 / 3.01 | 6.4 |
| the replicas' spinners are pinned, and they are kept off those cores | 53 / 458 / 3,249 | 313 / 848 / 2,806 | 47 / 707 / 3,149 | 0.59 / 2.10 | 7.5 |
| they ask for a slice of 0.1 ms | 44 / 165 / 422 | 252 / 834 / 2,903 | 40 / 414 / 1,163 | 0.52 / 1.87 | 5.1 |
| **they spin across the gap** | 3 / 62 / 102 | 249 / 557 / 794 | 0 / 167 / 2,671 | 0.39 / 2.03 | 5.6 |
| **that, all spinners yield, and writes are direct** | 3 / 68 / 119 | 303 / 598 / 951 | 0 / 185 / 668 | 0.43 / 1.25 | 6.4 |

We suppose that pinning fails because other threads are packed onto the pinned one's core. Spinning also mends the wake-ups inside a sync, which it doesn't touch. The clients' p99 hardly moved here, so other threads' waits were in it too.

## The rule

[`Vigil`](../src/base/vigil.h) polls for `machine.spin_us`, and for five times that if the last gap between bursts was no longer. It yields as it polls. So a busy replica takes a core more for its store, and its senders keep theirs. An idle one, or one under 8 cores, doesn't.

A whole lab on ten cores, which other work shared, had a p99 of 138 and 81 ms before, 149 and 52 with spinning, and 46 and 29 with yielding too. That shows only that it does no harm there.

**Left.** At 300 requests a second every thread is packed, and the median was 2.2 ms. With all spinners yielding it was 1.8, in one run. A keeper's threads and the input log's still sleep at once.
