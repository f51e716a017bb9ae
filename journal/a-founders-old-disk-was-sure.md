# A founder's oldest disk voted without hearing anybody

Found by: a seed of the simulator, in 3 of 200 runs of its script.

**How it showed.** The primary's disk was put back to the service's first moment, while its backup stood still. The third machine, which had been put out an epoch earlier, got that primary's vote, and served its old state. Confirmed answers were lost, though only one machine had lost anything.

**Cause.** A seat that restarts votes only once it has heard every seat of its record, and it then stays sure. The first record has one seat, so the founder was sure at once, and still was when it learnt of the other two.

**Fix.** Only a record with all three seats makes a seat sure for good. With fewer, it is judged anew by each record.

**Wrong guess.** At first sight this passed for the limit of two robbed machines. But a pause robs nobody.

**Tests.** `FounderThatWasPutBackToItsFirstRecordMustStillHearTheOthers` in [seats_test.cc](../src/protocol/seats/seats_test.cc), and [the script](../tests/sim/scripts/put_back_to_the_founding/1.script).

## Two more from the same search

- **A recovery looped for ever** ([script](../tests/sim/scripts/log_outruns_a_later_tail/1.script)). It loaded a keeper's tail of a later epoch, but still counted the last batch of its own input log, which had a higher number. So it took its own claim for stale.
- **A primary that was reverted during a deploy's trial** hung up, and that resumed a guest which the trial was running ([script](../tests/sim/scripts/reverted_in_a_trial/1.script)). It now rolls back first, as for any other change of the pair.
