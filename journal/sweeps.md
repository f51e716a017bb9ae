# Protecting pages one by one, or in sweeps

**Problem.** With 500 MiB/s of churn at the main load the guest needed about 120% of its core, and so the pair was never
protected. A profile gave a fifth of a core to protecting written pages again, one system call each. At 150,000
requests/s it was the same, with cards in place of churn.

**What the parts cost.** A throwaway program on a Xeon virtual machine wrote to random pages, and then protected them.

| | written pages: 500 | 2,000 | 8,000 |
|---|---|---|---|
| one call for each, µs a page | 1.06 | 1.05 | 1.22 |
| one `PAGEMAP_SCAN` over 1 GiB, µs a page | 0.70 | 0.20 | 0.07 |
| one over 4 GiB, µs a page | 2.54 | 0.98 | 0.29 |

A fault costs 1.0 µs, and 0.15 more with its log. So a sweep wins once there is a written page in about every 4 MiB. It
gets there by waiting, which means fewer checkpoints, and it stops the guest for a millisecond or two. Neither is wanted at the
main load, where the guest has idle moments that cost nothing.

**Options.**

1. *Always singly* (`994e4c0`). Idle moments first, but beyond 128 pages they come before input.
2. *Singly when idle, and otherwise in sweeps* (`0835d87`). Nothing single ever comes before input. When more than 320 pages
   have been waiting for 25 ms, `OpenPages` groups them into stretches, and the guest protects those at once. A cut waits
   for the next sweep, so checkpoints thin out by themselves. Only the connections that differ wait for that.
3. *Two processes on one image, taking turns,* so that `abreast` could protect the resting one's pages without
   interrupting anything. Not built: every mapping, timer and signal would exist twice, to save a few percent more.

Three runs each of 5 s, alternating, on an EPYC virtual machine. The second commit is `3be170d`, which also has
[lanes](lanes.md) and [the first steps towards 150,000](a-cheaper-request.md), so not all of the gain is the sweeps'.

| p99, ms | 1, singly | 2, sweeps |
|---|---|---|
| main load | 0.34, 0.38, 0.46 | 0.45, 0.89, 0.37 |
| shared churn | 300, 75, 317, never protected | 21.6, 6.6, 8.5, protected throughout |
| local churn | 38, 189, 254, never protected | 19.7, 4.8, 22.0, protected throughout |

Chosen: 2. The 0.89 looked like a price, but of six later runs of the main load five gave 0.38 to 0.43, and one 0.70 while the
host was contended. Sweeps alone, in one run on a Xeon, took shared churn from unprotected to a p99 of 26 ms.

**Wrong guesses.** I had put the saving at 12 to 15% of a core and "not enough". It was enough for shared churn, because a
guest that is just short of its limit gets larger batches, and those are cheaper. Sweeping every 60 ms instead of 25 should have saved
more, but its one run was worse (p99 152 ms against 49, at 150,000 requests/s).

**A bug that a reader found.** When the fault log overflows, a scan makes up for it by finding the pages that are open. But
a stretch also protects written pages whose faults haven't been read yet, and the scan can't find those. Such a page would
have been left out of a checkpoint. Now the stretches under way are copied whole after an overflow, and a test
overflows the log.

**The pause that is never made up.** A parked backup falls behind by its pause. At 80% busy it needs four times that to catch
up, and the next checkpoint came sooner: with 350 MiB/s of local churn p99 was 50 ms. So a checkpoint now waits, for up to 50 ms,
until neither guest is more than 2 ms behind its input (`e70dc90`). That was not measured apart from the rest.

**Giving up later.** A guest that falls behind while taking more faults than packets loses its backup. With local churn that happened while
40,000 clients were connecting, which is only a burst. So input must now have waited 250 ms, not 100 (`e70dc90`). That too went in with
the rest, and was not measured apart. Its price is that much more waiting before a pair that really can't cope goes alone. [That price proved too high](overload.md#giving-up-sooner),
and the 250 ms now holds only while clients are dialling.
