# Pages that are new throughout: hashes, and more hands

**Problem.** Line diffs save nothing on a page that was rewritten whole. At 500 MiB/s that is more than a thin link
carries, although with shared churn the backup has computed the very same bytes. A first copy is the same problem:
a replica that was dropped a second ago has nearly all of the image already.

**Offers.** Such a page goes as a seeded 128-bit hash. The backup takes it from its shadow or its own guest if either
matches, and otherwise asks for it. While most offers fail, pages go whole, with a trial now and then. One mechanism
serves churn and joins, and the shadow is kept when the guest is replaced. Offers are allowed in the final capture
too: the primary's guest resumes at once, and only its shadow must stand still until the backup has answered.

**What limited it,** in single runs on a Xeon virtual machine, at the main load:

| step | what happened |
|---|---|
| offers, one thread on each side | Both image threads were at 95% or more, while the guest was a third idle. Joins hardly converged. |
| cut when rounds are short | Wrong: a round is also short when the guest is behind with protecting. Cuts then found huge remainders, and one paused the guest for 850 ms. The open pages are now counted too. |
| four hands for jobs of 160 pages or more, and AVX2 for the hash | The image threads fell to 36% and 52%. Now the guest was the limit. |
| the guest protects 512 pages before each batch when behind | Stalls of 100 ms, since batches can be tiny. Now it is a share of the time that has passed. |

**Where that left it.** A fault and the call to protect the page again cost the guest about 3.9 µs under load, against
2.4 µs alone in a loop. With 128,000 churned pages a second, on top of 45,000 cards and the requests themselves, that
was about 120% of its one core. At 300 MiB/s it was on the edge: p99 66 ms, and the backup was dropped once.
[Sweeps](sweeps.md) and [lanes](lanes.md) came later, and closed the gap.

**Joining.** Shared churn can't be offered to a backup
that is still joining, since its guest isn't running. So when the link can't keep up with a join and no client has
spoken for 3 s, the guest's timers are slowed to two ticks a second. That lets a quiet pair become protected on a link
slower than its churn. A busy one can only stay so. With 500 MiB/s of shared churn on a link of 2 Gbit/s, the join took
12 s, and then 20,000 requests/s had a p99 of 0.64 ms and put 37 MB/s on the link (one run).

**Still open.** On a thin link at the main load, shared churn lost its backup in one run of four. An offer is judged as soon as it
arrives, so a backup whose guest is behind asks for pages that it was about to compute. That is my guess at the cause, and is not confirmed.
The thing to try is to hold each offer until the backup's guest has consumed the batch that the primary's had when it was made.

**The first copy** took 6 to 28 s in the baseline, mostly in the hypervisor: the first touch of a page costs 2.5 to
3 s a GiB from one thread, and 0.6 to 0.9 s from four or eight. With threads that touch ahead of the copy it takes 3 s.
