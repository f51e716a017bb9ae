# Races are left to checkpoints, so far

**Problem.** The busiest card takes 5% of requests, and twins' threads reach it in different orders. Each such answer waits for a checkpoint.

**Options.** [race_cost](../tests/guest/race_cost.cc) is a model on real cores, outside Abreast. Two twins of eight threads take 150,000 requests/s of 45 µs each, with the authorizer's 64 locks and skewed cards. It has no checkpoints and no faults.
Three runs of 2 s on 32 EPYC cores gave these. The times include 0.1 ms for the primary's word to arrive.

| Order at the locks | Answers that differ | p50, ms | p99, ms |
|---|---|---|---|
| Free, as in Abreast | 0.24, 0.20, 0.17% | 0.24, 0.24, 0.23 | 0.84, 0.89, 0.81 |
| The backup follows the primary's, as a hint | none | 0.24, 0.25, 0.34 | 0.88, 0.89, 1.9 |
| That of the input, on both twins | none | 1,186, 1,192, 1,205 | 2,359, 2,372, 2,381 |
| That in which undisturbed cores would arrive, on both twins | none | 32, 33, 36 | 62, 63, 67 |

An order that is a function of the input can't carry the load. In the input's order a thread waits for every earlier request, so only about three of eight work at once. In the computed order each delay of one core becomes a delay of all.
The hint is nearly free, and is the one to build if any is.

**Why the hint is not built yet.** With storage every answer waits for a checkpoint anyway. Without it, the answers that truly differ ask for 150 checkpoints a second at this load, which is more than a pair now takes.
So a hint would remove no checkpoint. It would only shorten the wait of the answers that race, without storage.

**A wrong guess.** I expected a real pair to race about as much as the model. At 110,000 requests/s, 12% of its answers differed, which is fifty times as many.
The likely cause is that each checkpoint leaves a backlog, in which threads drift milliseconds apart. That was not shown.
