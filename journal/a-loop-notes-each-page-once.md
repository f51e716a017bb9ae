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

We had guessed that the indirect jumps were the cost. None of these variants was worth its complexity.

**What went wrong first.** In the first lab the loop still faulted. The ledger counted runs before it had read their notes, and also while the ring of notes was full. So one slow round of the image's thread made the patch look wasteful, and it rested for 10 s.
The ledger now reads the notes first, forgives a full ring, and lets a patch keep up to 50 ms of credit.

**Dropped.** After the first checkpoint the backup could skip hashing its shadow's page, which a true sender never hashes unchanged. The tests of the receiver rely on that case, and the saving was not timed.

## Figures

`tracking_cost 1048576 60 500` ran once, on a crowded machine, before the ledger was mended. A purchase with its share of the churn took 3.4 µs untracked, 12.3 with faults, and 10.0 patched.

A small `churn-local`, with 1,048,576 cards, 2,000 connections and no storage, had a p99 of 3.6 ms and a mean pause of 0.48, in one run. Each image thread took 0.9 of a core. Shared churn had 11.5 and 0.27, with more time stolen.

**At full size the target of 5 ms is missed.** These runs took 6 s each, without storage, on 32 EPYC cores, with under 0.1 s stolen. No answer was wrong, and the pair kept its backup.
They took turns with a build whose helpers share any job of 64 pages, once the image's work takes 0.45 of a core, and spin for only 40 µs.

| p99; mean pause, ms | without | with eager helpers |
|---|---|---|
| `churn-local`, first runs | 4,110; 36 | 4,798; 35 |
| second | 6,107; 26 | 182; 2.0 |
| third | 25; 0.77 | 8.0; 0.58 |
| no churn, 250,000 requests/s on four cores, `periodic`, first runs | 142; 0.96 | 56; 0.70 |
| second | 49; 0.95 | 34; 0.62 |
| third | 8.9; 0.35 | 9.9; 0.41 |

The host grew faster as the runs went on, and the eager helpers always came second. So a second trial put them first, and also let the loop fault as it used to.
It had 4,194,304 cards, 40,000 connections and 4 s, on a calm host but for 0.3 s stolen in the last two runs.

| `churn-local` | p99, ms | mean pause, ms | mean wait for a checkpoint, ms | cores of both machines |
|---|---|---|---|---|
| the loop faults | 11.3, 25.3, 7.8 | 0.95, 0.89, 0.57 | 3.6, 4.4, 2.0 | 7.4, 7.5, 7.2 |
| it notes pages | 17.8, 15.4, 28.3 | 0.57, 0.79, 1.31 | 3.1, 3.5, 8.8 | 7.4, 7.8, 8.4 |
| and helpers are eager | 5.8, 9.2, 9.0 | 0.49, 0.48, 0.70 | 1.5, 1.4, 2.8 | 9.5, 9.5, 9.8 |

**So noting pages gains nothing by itself** on this loop, whose 512 stores for a page are the worst case. Patching the cards' stores had already given the guest time to protect its pages. Wider stores should gain more, but were not timed.
Eager helpers about halve the p99 for two more cores, and were taken. They were not tried with a loop that faults. If that does as well, the second kind of trampoline should go.

**Distance is what the first table missed.** Its trampoline lay beside the loop. On the calm host that took 1.7 µs for a page, but 2.3 at the true distance, which is as much as a fault. A trampoline of half the instructions took 2.1 there, and 1.2 with direct jumps nearby.
The penalty begins within 64 MiB, and a short store's jump can't choose where it lands. Only a copy of the whole loop would come near the floor of 0.7. The guest's core is the limit now: it is over 90% busy in every row.

With storage, the small lab was protected after 15 s, and then had a median of 2.9 s. Both machines' stores shared one disk, and 177 MB/s got through.

**With storage the overload is not orderly.** One run of `churn-local` with 500,000 cards, 2,000 connections and 20,000 requests/s, on a crowded disk, kept its backup. But the brake gave the guest a turn only every second or two, and the answers in a turn fell from about 10,000 to 500. 17,892 requests had none after 30 s.
By reading, the server's timers make up for each pause in the next batch, and `Batcher` puts that time down to the batch's packets, so it lets ever fewer in. That was [part of the cause](a-turn-answers-all-that-waited.md).
