# The twin rests in a storm of races

**Problem.** With [leases](cores-serve-calls-from-leases.md), `solo` carried 400,000 requests/s on four cores, but a pair had a p99 of over 100 ms at 250,000.
Timers around each step of a checkpoint showed why. The primary took 1.3 ms to prepare, 0.3 to reach the cut and 0.7 to capture. The confirmation then took **32 ms**, between neighbours.
The backup's guest loses more time at each cut than the primary's, since all that it did must be undone. So it falls behind, its threads drift further from the primary's, and more answers differ.

**Options.** Single runs of 4 s at 250,000 requests/s, on 32 EPYC cores, with four cores for the guest, 2,000,000 cards, patched stores and no storage. The host stole under 1 s in each.

| Option | p50, ms | p99, ms | Outcome |
|---|---|---|---|
| Lockstep, as it was | 42 | 139 | 16,000 miscompares a second, and 17 checkpoints. |
| Checkpoints 1 ms apart | 28 | 115 | The twin is as late as before. |
| `periodic` mode | 5.6 | 16 | It needs a setting, and gives up lockstep at every load. |
| [The primary's order of locks, as a hint](races-are-left-to-checkpoints.md) | | | Not built. The answers that truly differ would still ask for checkpoints without a pause, and the twin would pay for each. |
| **Periodic for as long as the storm lasts** | 7.0 | 61 | Chosen. The backup takes 5.2 cores, where it took 10.7. The twin was woken once in this short run. In the other seconds no answer took over 28 ms. |

The last row is of a later build than the others, with other changes too.

**How it works.** [The manual](../docs/internals/checkpoints.md#a-storm-of-races) has the steps. A joiner's first cut already began the stream of input, so to wake a twin is the same.
But a twin that rests can take over, and a joiner can't. So the backup keeps the input that follows a waking cut from its guest, until it has that checkpoint. `early_input_fed` plants the bug, and `sim_storms` rests and wakes twins through every fault.

**What it costs.** A twin that rests can't show that the primary's server has hung, so the pair has only periodic mode's guards. Those take a long computation for a hang.
So a guest that has lately computed for long keeps its twin. One that first does so during a rest costs a failover.

**What went wrong.**

- The first build never rested, since it asked the release for its cores, and a release means nothing until the first deploy.
- I had also kept the twin of any server with inner waits. But a pool of threads always has those, and the guard that needs them stands aside for twins that race.
- The two system tests stalled for 2.6 and 3.5 s, once in five runs, on a machine with four runnable threads for each core. No answer was wrong. They need 10,000 requests/s to make a storm, so they now ask for quiet cores.
- At first any failure counted as catching `early_input_fed`, and the seed that did so failed without it too. A twin that hung on its way to a rest was put out in time, but the link was blamed. Both are mended.
- I had core 0 stand in for an absent core for only 16 calls at a time, so that it would not neglect the others. But where cores sleep between calls, core 0 sleeps for 0.5 ms before each stand-in. I took that back by reasoning, after a crowded lab served very slowly.

## What is left

Single runs of 4 s on the same machine, with 2,000,000 cards. `--work 32` took 40 µs there. The store still logged whole lines. No answer was wrong.

| Load | p50, ms | p99, ms | |
|---|---|---|---|
| `sale`, `solo` | 0.27 | 1.3 | So the runtime is no longer what stops it. |
| `sale`, the bare server, on 19,900 connections | 16 | 2,718 | Its busiest thread is full. |
| `sale` with `--work 24`, a pair without storage | 19 | 173 | A checkpoint takes 1.9 ms to prepare, 0.6 to 1.1 to capture, and 6 to 8 from the park to its confirmation. |
| `sale` with `--work 24`, with storage | 7,281 | 12,885 | The pair had no backup. |
| `cores-rate` with storage | 2,634 | 6,543 | It lost its backup. |
| `half-million`, `solo` | 405 | 3,876 | |
| `half-million`, a pair without storage | 1,518 | 5,704 | |
