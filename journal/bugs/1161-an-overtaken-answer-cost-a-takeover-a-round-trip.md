# Bug 1161: an overtaken answer cost a takeover a round trip

Found by: the gate, on `2f9cb119`, whose other 1,184 checks passed, while the host stole a fifth of the processor.

**How it showed.** `SlowEtcd.test_a_takeover_uses_answers_that_come_a_little_late` had a stall of 2,045 ms. Each call to etcd takes 330 ms there. The backup took over on time, after about 0.75 s, but first answered after 1,122 ms.
So a new client's SYN was lost twice, and its third came after 2 s. On calm cores the first answer came after 733 to 753 ms, in eight runs.

**Cause.** The product's. An urgent swap is sent again every 60 ms, to any member. Only one copy succeeds. If another's refusal is answered first, the replica learns from it that the record is its own, and adopts that. A refusal gives no lease, rightly, since a copy of the replica might have won.
But adopting also forgot every open request, so the winning answer gave no lease either when it came, and a further write was needed.

My first guess was the test's relay, which would delay an answer twice if it came in two pieces. The log ruled that out: the time was lost after the takeover, and not before it.

**Fix.** The requests that were open when a record is adopted are kept until the next. One that turns out to have written that very record counts as if its answer had come first.

| with a third of the answers 130 ms later still | runs | stalls of over 2 s | first answer, ms |
|---|---|---|---|
| before | 12 | 4, of 2,047 to 2,064 ms | 759 to 1,339 |
| after | 24 | none: the longest was 1,703 ms | 732 to 1,005 |

**Test.** `SwapWhoseAnswerIsOvertakenByItsRepeatsStillVouches` in [arbiter_session_test.cc](../../src/protocol/seats/arbiter_session_test.cc) forces the order. The system test is unchanged. The simulator's check of leases (P5) judges the new way to one, and no check there times it.
