# A replay is exact

Found by: outside testing. Bugs 1203 and 1204, and two more that were only read.

**The problem.** With [the input log](the-input-log.md), a replay that can't match leaves the service down, and `--revive` then loses what clients were told. Four things that a guest could see were in neither the log nor the checkpoint:

| the guest saw | and so |
|---|---|
| its machine's `outbound.allow` (1203) | After a change of that list, the replay dialled where the server had been refused. |
| its own seed for `inject = "stack"` (1204) | The replay cut other segments and drew other timers. Among lossy downloads some connection then sent less than the log claimed. |
| which instructions trap | A kernel that seals `vvar`, or code that had been loaded since the start, left `RDRAND` untrapped. The draws then went to the wrong instructions. |
| its processor's speed | A batch that had taken 15 ms was preempted in a replay that took 20. |

A search of the runtime for all that it reads from `Control` found a fifth: the card's MTU, which decides the MSS.

**Options.**

| | |
|---|---|
| Leave each batch with a `connect` out of the log | One line, but each dial would wait for a checkpoint, and it does nothing for the MTU or the seed. Not built. |
| Log the seed as a draw | Each batch would have a draw, and so a message on the link. And the log takes a draw as the reason why twins differ, so it would never again notice that they differ for none. Not built. |
| Judge the replay by what the server wrote, and not by what TCP sent | `ThirdTwin` compares streams already. The trouble is earlier: the logged ACKs cover bytes that the replay's TCP has not sent, so it ignores them, its buffers fill, and the server itself writes less. TCP would need a second mode that accepts such ACKs, which only a power cut would ever run. Not built. |
| **Keep the machine's settings in the image** | **Chosen.** |

**The rule.** The runtime reads [such settings](../src/guest/core/surroundings.h) only from a copy in its image. With its first batch after each park, a guest takes its own machine's if they differ, and that batch is not logged.
A replay's batches say that they are one, and take nothing. So the replay is the primary's own run, down to its segments, and a new list holds from the first live batch.
Injection is now a function of the seed and the batch's number. A twin takes its own seed back after each checkpoint, which dirties one page, and only with injection.

The same instructions now trap on every machine, whether or not the log can be used. That costs some microseconds for each `RDRAND` of a server with unread code, in `storage.mode = "log"` only.
No logged batch was preempted, so a replay's watchdog waits a hundred times as long. It is not turned off, since a replay that has gone astray in unread code may loop.

**What is left.** A state keeps its runtime until a deploy or a restart, and an older one has these faults. So its batches are no longer logged, and its answers wait for checkpoints. A log that an earlier release wrote is replayed as before.
A machine whose `storage.mode` is no longer `log` traps nothing, and its note says to put that back.

**Tests.** `OtherSurroundings` and `Chance.AReplayOnASlowerProcessorIsNotPreempted` in [chance_test.cc](../tests/guest/chance_test.cc), and `UnseenInput` in [libraries_test.cc](../tests/guest/libraries_test.cc).
