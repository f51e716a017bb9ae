# A deadlock on the primary alone was copied over its healthy twin

**Later:** what is left of this is [a limit, and costs the server only what a restart does on Linux](../a-servers-own-bug-costs-no-more-than-on-linux.md).

**How it showed.** The missing answer passed for a miscompare, and the checkpoint put the deadlock into both replicas. Nobody was answered again, while the status said `protected`.

**Cause.** Only threads that compute counted as runaways. One that waits looked idle.

**First fix: mutexes.** The guest knows a futex that is a held mutex by glibc's layout. Each circle of threads that wait for each other's mutexes counts as a runaway. In lockstep so does any untimed wait for a mutex, once however many there are but for parked helpers, which finds a forgotten unlock too. A primary with more runaways than its twin is not copied, and steps down.
In periodic mode a circle is never taken for [bug 42](42-a-long-request-caused-one-failover-after-another.md)'s long request, and the first checkpoint after a switchover is guarded like any other.

**Second fix: any wait.** A condition, a semaphore or a read-write lock names no owner, and is how healthy threads idle. So the rule looks at what clients see. If the twin has answered on a connection where the primary has written nothing, the backup holds the whole checkpoint back
([`AnswerGuard`](../../src/protocol/guards/answer_guard.h)). The primary runs on. If it writes there within 300 ms the checkpoint is installed, and if not the backup takes over. That also finds a deadlock that closes only after its answer was missed.

Twins that race can look the same: one gives a queue's last item to a client that polls, and the other to one that waits. A first try guarded every server in which one thread had lately woken another.
Redis, with `BLPOP` against `LPOP`, `SUBSCRIBE` against `PUBLISH`, and `UNLINK`, on several cores or with `io-threads`, then failed over four times in its first seconds. So the guard now needs a thread that uses sockets and is waiting for something else, or an answer from a thread that another had woken.
The same three loads then had no failover in 28,000 miscompares. A tester got memcached to fail over, with quiet gets and new connections, so an answer no longer counts if its thread has read from a socket since it was woken. For other servers the guard stands aside if the backup has left a client waiting too, or has done so in the last five minutes and the twins now differ in more. And each machine takes over for this at most twice, until five minutes have passed without it.

**Third fix: a server that nothing can wake.** If every thread waits for something other than a socket or a poll, and no timer is set, the server will never run again. That takes no twin to tell, so it counts as a deadlock in either mode, and before any client has missed it.
It covers an event loop that has missed a wake-up, with any number of idle workers beside it.

**Fourth fix: a twin that has not differed is left running.** An earlier proof here said that the choice between the two states can't be put off. A reviewer showed that it can, until an answer differs.
So the backup keeps a checkpoint aside if only the disks want it ([bug 214](214-checkpoints-for-the-disks-copy-a-hang.md)), or only a command does: `abreast checkpoint`, or a change of a limit. No timer makes any other in lockstep mode.
A thread that opens a large file in both guests no longer makes the backup install one, nor excuses a missing answer. `abreast checkpoint --overwrite` does what the command did before, and the tests of restoring use it.

**Fifth fix: no bound forces a copy.** Two bounds still overwrote a twin that had not differed, and a reviewer showed that neither had to.
The offsets kept aside were a log, cut short at 16,384 changes. They are now summed up by connection, so one that has come and gone leaves nothing.
And 48 MiB of drift forced an install, to keep the next one short. That now holds only for a server with one thread, which is running or waiting for clients, and so has no thread that can have hung unseen.
Any other server drifts without bound, and its next miscompare holds output until all of the drift is put back. In one run with about 1 GiB of drift that took under 0.4 s, and the pair kept its backup.
Installing where both guests' threads wait alike was rejected: a worker that has missed a wake-up waits just where its twin does after the job.

## Doubt never overwrites

A review of the design found that most guards gave way in the end. Each of these installed the checkpoint:

| the guard gave way | now |
|---|---|
| 800 ms after a missing answer, if the backup had not taken over | The hold lasts until the answer or the takeover comes. |
| After 800 ms, if the primary was working off a backlog | It lasts until the backlog has run out, which input that is pushed back ensures. |
| After two takeovers in five minutes | Only if this machine's own guest has lately shown the same sign. A race goes either way, and a hang of the primary's doesn't. |
| When a thread had been held at a cut for 800 ms, or the twin was 200 ms late at that cut | The guest goes on, since its time must pass, but the cut is in doubt. The backup holds it until a heartbeat says that the thread is done, and takes over after 300 ms. |
| 800 ms after a setback, if the twin doesn't run | No deadline. |

The primary also dropped a backup that held a checkpoint back for long, which lost the twin as surely. That wait no longer counts as the backup's lag while the backup is heard.
[`Installer::install()`](../../src/protocol/datapath/installer.h) is the one gate, and checks that the guard has cleared that very cut.

To drop the count altogether was rejected: a server whose threads race would fail over for ever, each time down to one copy.

**Cost.** A healthy pair pauses if its twins race in this way while etcd is away, until etcd is back or the primary writes on that connection. In periodic mode it does so for a file that both machines have lost.

**Tests.** Those named `...HoweverSlowTheArbiterIs` and `...HoweverOftenItHappens`, and `Runaway`, in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc); `sim_hang_without_arbiter` and `sim_catches_doubt_overwrites`.

## What no rule can close

**Assumptions.**

1. The server is any unmodified program with threads. It can draw bits that the runtime can neither see nor repeat, as by `RDRAND`.
2. A state may serve only if it has produced every byte that clients have had ([P1 and P2](../../docs/promises.md)). Abreast runs, copies and discards states, as many as it likes, but never edits the server's memory or wakes its threads for no cause.
3. While no machine fails, a request that every guest has answered gets one of those answers within a bounded time, whether or not more input comes.
4. A rule may know all of each guest's memory, code and past, but not what clients will send.

**Claim.** No rule ensures that, whenever one guest would answer a client's next request and the other would hang, the client is answered.

**Proof.** Take this server. To `DRAW` it draws a number of 128 bits, starts a worker that waits on semaphore 0 or 1, as the number's last bit says, and answers with the number. To `POST k` it posts semaphore `k`, waits for the worker to end, and answers with the number again.
So it misses a wake-up for good unless `k` is that bit. A client has chosen `k` beforehand. It sends `DRAW`, waits for the answer, and sends `POST k`.

In half of all runs the two guests draw different last bits. By 3, one number leaves before `POST` is sent. The runs with `k` = 0 and `k` = 1 are the same until then, so by 4 the rule's choice doesn't depend on `k`.
For one of the two values the chosen guest hangs, and the other would have answered. By 2, the other can't serve, whether it was overwritten or kept on a third machine or a disk, since it has another number.
An older state that runs `DRAW` again draws another number too, by 1. And any state that has the released number has the hang. So each rule fails for one of the two clients, and a rule that tosses a coin fails half of the time.

That covers a checkpoint which a miscompare forces, whether the difference comes from `RDRAND` or from a race. It covers periodic mode too, where some run's number must leave just the same.

**A second claim, for periodic mode,** is about a request that is never answered. It assumes that the backup doesn't run, and that a sound primary must not be put out for a request that blocks.
The test server's `await` waits at a semaphore until another client sends `post`. If one will, the primary is sound, and if none will, it has hung. The two runs are the same up to any moment before that `post`, so by 4 no rule puts out only the second. A rule that may cost a sound primary a failover is not excluded.

**A third claim: the answer that differs need have nothing to do with the hang.** In the first server, let `DRAW` take the worker's bit from a second number, which it never shows. The guests' answers still differ, one must leave, and by 2 only its guest may serve. Nothing else in the proof changes.
The same holds where a file that only one machine has makes the answers differ. So for a forced checkpoint, all that a rule can do is to bet on one guest.

## Two fixes that were tried, and not kept

Both ran on three cores of a crowded machine, with the default storage.

**Take over at a forced checkpoint if the twins' threads wait for different things.** The digest of waits says that they differ, and not which is well.

| a worker has hung, and then another answer differs | today | with that rule |
|---|---|---|
| on the primary | the client gets no answer | it is answered |
| on the twin | the checkpoint mends the twin | a failover, and the client gets no answer |

The twins are the same program, so either row is as likely. The rule saves no more runs than it loses, and adds a failover.

**In periodic mode, run the twin on a request that blocks.** This was a reviewer's. The primary streamed all input. If a request was unanswered at a cut while the server had inner waits, the backup ran the batches since the last checkpoint before it installed, and the answer guard judged.

| | today | with that |
|---|---|---|
| A request misses its wake-up on the primary | no answer | answered, after a takeover |
| A worker hangs, and a later request needs it | no answer | no answer: the twin is a copy from after the hang |
| A request waits for another client, and is answered | no failover | no failover |
| A sound Python server on two cores, whose clients put to, wait on and poll one queue for 10 s, three runs | no failover | four failovers in each run. A first build had 17 or 18, since it didn't tell the guard when the twin had left a client waiting |

So it saves only a hang that begins within the milliseconds since the last checkpoint. A server whose threads race pays four failovers, each down to one copy, and the guard then stands aside, so that server gains nothing.
Any other server can have the whole guard by using lockstep, which is the default. The fix would take from periodic mode the one thing that it offers a racing server: that no twin is asked.

## A switchover without a copy, which was undone

A switchover's last checkpoint overwrites the twin, though no answer has differed. An operator who switches over because the primary seems unwell makes its hang permanent.

Commit `fbc8d69d` mended that, and outside testing then found it worse than the bug: [a hang of the backup became permanent](995-a-switchover-without-a-copy-kept-the-backups-hang.md), and [a plain switchover stalled clients for over 2 s](996-a-switchover-without-a-copy-stalled-clients.md). The rest of this section describes that commit.

That checkpoint stays aside if the primary may have hung unseen and the twins' waits differ. Both shadows and both disks have the old primary's state, as after any checkpoint for the disks. The guests change places as they are, and the guard goes on judging them. Three things had rested on their being equal:

| | now |
|---|---|
| The image's sender took its guest to equal its shadow. | It begins with the pages that the receiver knew to be stale. |
| The new primary's changes of offsets were from the last install. | They are from the old primary's table. |
| Each comparator goes on from the old primary's side of each connection. | The backup first tells the primary where its own guest has offered less window. |

The simulator found two faults in the first build. Promoting the table as a takeover does forgot how much the server had written, so a later window probe passed for a miscompare. And twins whose unsent bytes differed left one's bounds of a small write in the other's table, which held output and failed a check.

**It still overwrites** if at the last cut one guest has sent or written more than the other on some connection, since no batch follows in which it could catch up. So it does with the input log, which would replay one guest's batches from the other's state, and where a checkpoint is forced anyway.
In 6,000 seeds with `--set threads=true`, 23,517 of 28,679 switchovers had no copy. `--overwrite` is an operator's order.

**Cost.** The drift, of up to 160 MiB, crosses the link and reaches both disks before the first answers after such a switchover. The backup walks its table twice while clients wait. There is one more kind of message.

## A checkpoint that the guest asks for

The guest asks in three places. Two lose no twin that anything could keep:

- For [a spare copy of a file](../../src/guest/filesystem/disk/rescue.cc), only while no twin runs.
- In [a long call](../../src/guest/threads/long_call.cc) that writes much, only while no twin runs, or while it copies a file that only the primary has. That is the third claim's case.

The third is [a contest](../../src/guest/filesystem/claims.h): a program has made a path at which the server has a file of its own. Only the primary's disk counts, so only a checkpoint tells the twin.
The attempt installed that checkpoint only if no thread could have hung unseen, or the twins' threads waited alike, as is done for drift. With the default storage:

| | today | with that |
|---|---|---|
| A thread hangs on the primary, and then a path is contested: the client is answered | 0 of 1 | 3 of 3 |
| A sound Python server with a pool of workers, on one core: after a contest and a failover, it is refused the path | 1 of 1 | 1 of 1 |
| The same on two cores | 3 of 3 | 0 of 3. It read its own old file, with no error |

Threads that race never wait alike, so such a server's twin never learns of the contest. That makes a wrong answer of a plain failover, to save a hang that needs an operator's mistake at the same time. It was not kept.
A contest could reach the twin as input, in a batch, and then need no checkpoint. That changes the link and what is shared with the runtime, and was not tried.

## What is open

| The twin is lost | Why that stays |
|---|---|
| By a miscompare, or for a file that only the primary has. | The first and third claims, and the first attempt above. |
| In periodic mode, where there is none. | The first two claims, and the second attempt. |
| While the guard stands aside for twins that have been seen to race. | A race and a hang look the same until more input comes, as in the second claim. Without that exception the second attempt's sound server failed over 17 times in 10 s. |
| By a switchover. | The attempt above. Where the old primary then leaves, one guest must be chosen, which is the bet of the first attempt. To go without a copy only where both stay and the drift is small was not tried. |
| When the primary's guest asks for a checkpoint. | The attempt above. |
| By a second fault: the backup fails or is dropped, or the power is cut. Both disks have the primary's state. | With one guest left there is no choice. For a power cut each disk would have to store its own guest, and a recovery resume both as twins. To resume either alone is the first attempt's bet, and if only one disk comes back there is no choice. The whole was neither proved impossible nor tried. One run showed the loss. |

In each, the state that is kept is one that a single server with the same fault would have had. No answer is wrong, but the server's memory is out of reach.

## Cost and tests

**Cost.** All output waits while a checkpoint is held: for up to 300 ms, or for as long as the backup can't take over. An answer that is later than that on the primary alone costs a failover, and so can a race in a server whose threads hand requests to each other, up to four in a row.
A rare wait for a mutex that outlasts a cut on the primary alone costs one too. Batches have one more flag, and three messages have new fields.

**Test.** [`test_threads.py`](../../tests/system/test_threads.py), from `test_so_does_one_that_deadlocks` on; [`answer_guard_test.cc`](../../src/protocol/guards/answer_guard_test.cc); and `Periodic` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).
`test_in_periodic_mode_a_primary_that_has_missed_a_wake_up_steps_down` and `test_nor_by_a_checkpoint_that_differing_answers_force` are expected to fail.
So are `test_nor_by_a_switchover` and `test_nor_by_the_checkpoint_for_a_path_that_a_program_has_made_too`.
The second fix's five tests of a hang fail at `2c098f5`. That of a late deadlock did not at first: its server read the fuse again after the checkpoint, which doesn't carry it, and so only the primary hung. Of all this, the simulator tests only [a writer that hangs as it wakes](460-a-full-send-buffer-is-taken-for-a-hang.md).

Found by: outside testing.
