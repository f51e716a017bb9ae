# A stricter simulator

## The problem

With keepers in, about 1 fresh seed in 2,700 failed, and none by a loss. [A reading](a-reading-of-keepers.md) had found three ways to lose answers and five to stay down, so the simulator was blind to most of them.
It excused any robbed machine as a tail's base, never put a keeper's disk back, and healed every fault within seconds.

## What changed, and what each change found

| change | what it found |
|---|---|
| Any disk goes back to any copy. Before, only to below what another machine had synced as its floor | Lost answers, in 3 of 7,500 runs with storage and overlapping faults: the reading's find 7. Only one disk was robbed |
| Each new primary must have every byte and ACK that has left | Nothing new, but at once. Three of those losses had shown only as "the clients never finished", "the tables never drained" and "a segment of no stream". A lost ACK is in no ledger |
| A robbed machine is a base only if what it had fits, and only until the pair is protected | A pair said `protected` while one disk was a second behind an anchor that only a keeper's lost log had held |
| A fault may last until the others have served | Finds 1, 2 and 5, in 1 of 250 such runs, and five more outages: see below |
| Most operators do nothing while two seats should manage | Two deadlocks after a vote beside an arbiter that had gone back. The old operator had revived the service, so those runs passed |
| `revert` | Without storage, a primary that had found out went on feeding its joiner and its keeper, and a backup kept its place. Either was an outage for good |
| `upgrade`, and `abreast restart` | Nothing |

A script with a failing disk found one more hole in P8. A backup anchored its tail at the lesser of its own last commit and the primary's disk's. That disk had left commits out, and its next lay beyond all that the backup had seen.
So after a takeover no commit on it was in the tail's reach. The backup now goes only by commits that the primary has reported, and that it has had itself.

The outages that lasting faults found beyond the reading's:

- A primary lost its disk and etcd beside a sound backup. No keeper could be named.
- Its disk failed just before the record changed, so it never consented to naming a keeper.
- It won a vote and couldn't sync its promise. Its heartbeats stayed healthy, so its backup waited. A full disk does that too, while the store still finds room in its own files.
- Its guest hung while the standby was joining. The standby waited for a cut for ever, and never claimed.
- A primary with no anchor put its keeper off for as long as it had a joiner. That had caught up, and could not be enrolled, since its restarted seat could not hear the third.
- A recovery waited for a better offer from a machine that couldn't reach etcd.

The two deadlocks:

- A backup defers to its primary for 400 ms after an outage of the arbiter. An arbiter that was only behind counted as out, so that wait never ended. Its record is usually put back at once, but not once the third seat has voted.
- A primary whose epoch no seat could back began another only while the arbiter had its record, and could put the record back only with a seat's backing.

## Choices

| choice | not taken, and why |
|---|---|
| A lasting fault ends once the clients have been served to the end | A fixed 25 s. Runs take five times as long, and nothing checks that the pair forms again |
| The excuse for two robbed machines is decided at the claim, by what the machines in reach hold. It first went by all, but [a cold start needs no third seat](a-cold-start-without-the-third-seat.md), so two spoilt disks beside a silent third serve an old state (1 seed in 8,500) | To forbid the second fault, as before. Then a refusal is never demanded where the third machine knows better |
| `revert` only raises the rounds in a machine's words | A copy of the process. A `Node` can't be copied, and its guest, store and threads share memory with the rest of the run. A second process that stands in for the forgotten time has another life, so it shows a restart, and never a fork within one epoch |
| A restart keeps the server's books, and nothing else | Files in the simulated guest. The ledger already judges every answer |

## Wrong guesses

- I took the first lasting runs for proof. Some had served their clients within the 750 ms of the faulty primary's lease. Now at least a second passes first.
- `calm` demanded that the epoch be one more than the count of switchovers. A claim that a seating voids skips an epoch, and nothing has parted. It now demands that each new epoch be a switchover's.
- A script that was green turned red when the draws moved, and I looked for my mistake. It had failed 4 seeds of 100 all along: a primary whose backup died as the network filled never said `congested`. It had no lease, so no timed request, until it was alone behind a queue that dropped half of them. Other probes' late answers now count, and 0 of 200 fail.

## An operator's word is only in etcd

After a revival or `serve-alone`, the other two seats know of it only by etcd, until they hear that machine. If etcd goes back meanwhile they go on, and no rule can stop that: to them it is a primary that has died.
The simulator met it in 2 of 7,500 seeds, once its hasty operator revived a primary that was only cut off. That is now a counted limit. Outside testing met it with `serve-alone`.
There the machine that returned took the others' record for a later one of its own history, or waited without a word. It can tell, since it has seated nobody, and so nobody can have followed it. It now keeps its state and says what to do.
If it has begun a later epoch than theirs, [they now keep theirs](an-operators-word-is-for-one-state.md).

## Fresh seeds

The machine was shared, so the aim of 200,000 was missed. At `93f72c00` 14,500 ran, and 2 failed. Just before it 9,000 ran, and 1 failed. None is excused.

| seed | what happened |
|---|---|
| 12000669 | **Lost answers.** An operator revives a primary that is cut off, which leaves one seat. Its disk is put back before it has seated anybody. It then serves that older state as the revival, though it hears two machines that have a later one. [Fixed](an-operators-word-is-for-one-state.md) |
| 12004972 | An offer of window is taken back. It was not compared with [bug 217](bugs/217-a-new-backup-took-back-some-window.md) |
| 11000085 | Without storage, the backup is killed and the arbiter goes back. The primary is voted for, and yet never puts its record back. Not traced |

## Still not demanded

- A lone primary that is mute but hears the clients can't tell that from a dead gateway. With its link's lanes blocked too, nobody serves.
- A primary that loses etcd and only its image's lane can't put its backup out, and the backup sees nothing wrong.
- A backup whose disk has failed can't promise an epoch. If the primary's server then crashes, it keeps its place, and the primary's machine doesn't recover. So no fault lasts beside crashing requests.
- With `restarts=true` and overlapping faults, 2 of 1,000 seeds fail. In one, the backup has lost etcd for good and so never reads the order, which the primary obeys. In the other, a segment of no known stream leaves after a restart and two revivals. That was not traced.
- With `when_alone = "pause"`, a primary that nobody can join doesn't make way.
- No overload reaches the parting for `kImage`. Only `controller_test` shows that verdict.
- After a join beside a disk or a keeper, every stream may have gaps, so little is left of that one check. Values are still compared.
- `restore-record` where no replica lives is the command's work, and isn't simulated.
