# A loop notes each page once

**Problem.** Churn of 500 MiB/s rewrites 128,000 pages a second, each by 512 runs of one store. [A patch](patching-stores.md) that notes every store would make 65 million notes a second, so it was removed, and the loop faulted.
A fault takes 2.2 µs, and the page then stays open until the guest has time to protect it. A busy guest never had, so each cut found over a thousand open pages. [Working them off sooner](a-backlog-is-worked-off-before-a-cut.md) had not helped.

**Decision.** A store whose notes cost too much gets a second kind of trampoline. That notes the whole page, and remembers it as the core's open page. Further stores within it go to the alias with no note and no other check.
The page is closed whenever notes are published, or a protection changes. So no page is ever left for the guest to protect, and a pause covers only what was written since the last round.

**What a trampoline costs.** A throwaway program filled cold pages of 512 MiB. These are the best times for a page, on a crowded machine.

| | µs |
|---|---|
| no patch and no tracking, which is the floor | 0.69 |
| the trampoline as it is | 1.42 |
| with a scratch register that the loop doesn't use | 1.34 |
| that, and no counter of runs | 1.30 |
| that register, and direct jumps | 1.28 |
| all of those, and prefetching | 1.25 |

We had guessed that the indirect jumps were the cost. None of the variants was worth its complexity.

**What went wrong first.** In the first lab the loop still faulted. The ledger counted runs before it had read their notes, and also while the ring of notes was full. So one slow round of the image's thread made the patch look wasteful, and it rested for 10 s.
The ledger now reads the notes first, forgives a full ring, and lets a patch keep up to 50 ms of credit.

**Dropped.** After the first checkpoint the backup could skip hashing its shadow's page, which a true sender never hashes unchanged. The tests of the receiver rely on that case, and the saving was not timed.

## Figures

`tracking_cost 1048576 60 500` ran once, on a crowded machine, before the ledger was mended. A purchase with its share of the churn took 3.4 µs untracked, 12.3 with faults, and 10.0 patched.

A small `churn-local`, with 1,048,576 cards, 2,000 connections and no storage, had a p99 of 3.6 ms and a mean pause of 0.48, in one run. Each image thread took 0.9 of a core. Shared churn had 11.5 and 0.27, with more time stolen.

**At full size the target of 5 ms is missed.** These runs took 6 s each, without storage, on 32 EPYC cores, with under 0.1 s stolen. No answer was wrong, and the pair kept its backup.
They took turns with a build whose helpers share any job of 64 pages, once the image's work takes 0.45 of a core, and spin for only 40 µs.

| p99; mean pause, ms | as it is | with eager helpers |
|---|---|---|
| `churn-local`, first runs | 4,110; 36 | 4,798; 35 |
| second | 6,107; 26 | 182; 2.0 |
| third | 25; 0.77 | 8.0; 0.58 |
| no churn, 250,000 requests/s on four cores, `periodic`, first runs | 142; 0.96 | 56; 0.70 |
| second | 49; 0.95 | 34; 0.62 |
| third | 8.9; 0.35 | 9.9; 0.41 |

The host grew faster as the runs went on, and the eager helpers always came second. They also cost two more cores under churn. So their gain is not proven, and they were left out.

With storage, the small lab was protected after 15 s, and then had a median of 2.9 s. Both machines' stores shared one disk, and 177 MB/s got through.
