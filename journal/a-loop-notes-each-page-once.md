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
