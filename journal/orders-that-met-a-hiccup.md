# Orders that met a hiccup

The gate failed by chance where an operator's command met a pair that was sound, but unsure for a moment. These are the causes, for the system tests from `test_a` to `test_l`.

## A deploy was refused, and the log said nothing

`test_the_primary_is_killed_at_each_step` once had `abreast deploy` fail before "A deploy begins", a second after the pair had been seen to be steady. Its message was not kept.
The primary refuses an order, without a line in its log, in any round in which it has no lease, is writing the record, or has a verdict against the backup or itself. So does a switchover.
Most such states end by themselves: a verdict is withdrawn while the primary doubts itself, and a lease is back with the next ack.

With a quarter of four cores stolen in bursts, on a machine that was also compiling, and 2,000 requests a second, 7 of 1,044 looks at the primary's status found it so. The epoch never changed.
That this was the failure is an inference: it is the only way that was found in which no log says anything.

| option | verdict |
|---|---|
| The tests ask again | An operator's script would still fail, and a test may not retry. |
| The primary takes the order in any state | A primary that is cut off would hold clients for a build that it can never have accepted. |
| The command repeats any refusal | "A deploy is under way already" would become a second deploy. |
| **The refusal says whether it may pass, and the command repeats such a one for 5 s** | Chosen. Another order, a wrong machine, a missing backup (for a switchover) or an obstacle that takes an operator is refused at once, as before. |

It covers `deploy`, `switchover`, a `restart` without storage and a signal's rehearsal. The tests now show a failed deploy's message.

## A switchover became a takeover

`test_the_same_through_every_fault_of_a_replica_or_a_core` once had "this replica lost its place in the pair". The backup had taken over, since "the primary's guest left a client waiting that its twin had answered".
On several cores a thread can be amid a request at a cut. The backup then holds the checkpoint until the primary, which runs on, has answered too. But after a switchover's last cut, and a deploy's, the primary's guest stays parked. So it could never clear itself, and was replaced 300 ms later. Nothing was lost.

| option | verdict |
|---|---|
| The backup passes the sign over at such a cut | A hung primary would overwrite its sound twin, just when an operator switches over to cure it. |
| The primary drains its guest before the cut | It can't know what it owes, and a thread that spins never drains. |
| **The primary runs on once the backup says that it suspects it, and cuts again** | Chosen. It costs nothing unless the sign shows. |

With real processes, and a request that takes the primary 0.1 s longer than its twin, 4 of 21 deploys and 3 of 118 switchovers failed so before, and none of 19 and of 118 since.

The backup learns of that from the stream's next message, so a stale suspicion costs only another cut. After 20 tries the primary stays parked, and the takeover changes the primary instead.
The simulator has `writers = lag` for this, and the planted bug `suspect_stays_parked`. Without the fix seeds 2, 3 and 5 part at a switchover, and seed 66 at a deploy. With it 2,849 of 2,850 passed.

The other has an older cause, which is left. A demoted primary that gives a newcomer its seat in the same milliseconds is still writing the record when it hears of its successor. It takes the next message for nonsense, and rejoins after a drop. Nothing is lost.

## A fleet's spare said why only between its tries

`test_one_that_is_no_twin_says_why_and_blocks_nothing` looks for the reason in `abreast status`, which takes 3.5 s beside a dead machine. So it had three looks, and the spare was in a new try, with another note, for about half of the time. An operator would miss it as often. The reason now stays until a try succeeds.

## Races in tests

- A build that "fails to load" made 50,000 calls first. On a starved machine those outlasted the second for which a trial waits for idleness, so it was accepted. It now loads for 0.3 s by its clock.
- `test_doctor` read the refused calls once, right after the answer. A guest publishes them just after that.
- `test_keepers` took the last of the status's seats for the keeper's. They are in the order in which they were taken.
- A full keeper tries again each second, and says nothing of its room until it is full once more. The test read its status once.
- A fleet's dropped backup whose files had changed was expected to leave. Its agent's order came 20 ms after the drop, and its own join 50 ms, so either could be first. One that is back first keeps its old settings, so bug 87 is open again, and that wait is marked. A second test keeps the link cut until it has left.
- The save under churn twice lost its primary for standing still, on four cores that it shared. More cores would have eased the test, so it keeps its four.

## What was only starvation

With two or three tests to a core, some loads fell behind from their first second, and stalled for over 2 s with or without their fault. Once both disks and etcd stood still together for 2 s. Nothing was changed for those.

The tightest that is left is `SlowEtcd.test_and_is_in_time_with_storage_too`. Its longest stall is 1,565 ms of 2,000 in the gate, and was 1,648 to 1,877 in six runs with a quarter of its cores stolen. With a fifth stolen and the cores shared as well, it once failed at 2,208. What makes up that stall was not traced.
