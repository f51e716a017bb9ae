# Towards 150,000 requests a second

**Problem.** At 150,000 requests/s on 100,000 connections the guest has 6.7 µs for each, and needed about 8. The pair lost its
backup, and clients waited for many seconds.

**What the profiles showed.** Almost all of it is waiting for memory. In these virtual machines one read at a random place in 1 GiB takes
0.42 µs with small pages, and 0.22 with huge ones. And lines that the image thread has just compared belong to its core, so a
write to them waits too. That showed up in odd places: 4% in a five-line function, which only happened to read back what it had
just stored, and so waited for every store before it.

| step | commit | what it removed |
|---|---|---|
| [sweeps](sweeps.md) | `0835d87` | most of the cost of protecting |
| huge pages for connections, which are never protected anyway | the same | their misses in the TLB |
| prefetching for writing, in connections, free lists, rings and timers | the same | the waits for ownership |
| `memcpy` for `std::ranges::copy`, which GCC 12 makes a loop over bytes | the same | 1.5% |
| showing lwIP only the last segment in flight | `540c846` | 8 to 10% in a backlog: it walked the whole list for each answer, so a backlog fed itself |
| prefetching for later packets while receiving earlier ones, rather than 16 at a time | `0486a84` | see below |

Runs alternating on EPYC virtual machines, of which the second was the slower:

| p99 at 150,000 requests/s, ms | before | after |
|---|---|---|
| all but the last step (`994e4c0`, `3be170d`) | 13,959, 5,302, 7,483, each losing its backup | 46, 44, and 6,543 while the host was contended; all protected |
| the last step (`68ede8a`) | 2,869, 893, 5,906, two losing their backup | 3,926 while the host was contended, 190, 104; all protected |

**Where it stands.** On an idle Xeon p99 is 1.3 ms at that rate, where 125,000 used to lose the backup. On EPYC the rate is carried, but
only just, and p99 misses its 20 ms by two to ten times. There, of the guest's core about
35% is faults and protection, 20% the server and 45% the runtime and lwIP, with no single item over 8%.

**Tried without effect,** one noisy run each: helpers that sleep instead of spinning, and a third thread to send frames.

**Not built.** Turning the fault log off while the guest is saturated would save 5 to 9% on these processors, but every cut would need
a scan. Leaving the 4,000 busiest pages open would save about 9%, and give half of it back in longer pauses. Half of all packets are
bare ACKs, but the next request is usually too far off to take them along.
