# A deadlock on the primary alone was copied over its healthy twin

**How it showed.** The missing answer passed for a miscompare, and the checkpoint put the deadlock into both replicas. Nobody was answered again, while the status said `protected`.

**Cause.** Only threads that compute counted as runaways. One that waits looked idle.

**First fix: mutexes.** The guest knows a futex that is a held mutex by glibc's layout. Each circle of threads that wait for each other's mutexes counts as a runaway. In lockstep so does any untimed wait for a mutex, once however many there are but for parked helpers, which finds a forgotten unlock too. A primary with more runaways than its twin is not copied, and steps down.
In periodic mode a circle is never taken for [bug 42](bug-42-a-long-request-caused-one-failover-after-another.md)'s long request, and the first checkpoint after a switchover is guarded like any other.

**Second fix: any wait.** A condition, a semaphore or a read-write lock names no owner, and is how healthy threads idle. So the rule looks at what clients see. If the twin has answered on a connection where the primary has written nothing, the backup holds the whole checkpoint back
([`AnswerGuard`](../src/protocol/replica/answer_guard.h)). The primary runs on. If it writes there within 300 ms the checkpoint is installed, and if not the backup takes over. That also finds a deadlock that closes only after its answer was missed.

Twins that race can look the same: one gives a queue's last item to a client that polls, and the other to one that waits. A first try guarded every server in which one thread had lately woken another.
Redis, with `BLPOP` against `LPOP`, `SUBSCRIBE` against `PUBLISH`, and `UNLINK`, on several cores or with `io-threads`, then failed over four times in its first seconds. So the guard now needs a thread that uses sockets and is waiting for something else, or an answer from a thread that another had woken.
The same three loads then had no failover in 28,000 miscompares. A tester got memcached to fail over, with quiet gets and new connections, so an answer no longer counts if its thread has read from a socket since it was woken. For other servers the guard stands aside if the backup has left a client waiting too, or has done so in the last five minutes and the twins now differ in more. And each machine takes over for this at most twice, until five minutes have passed without it.

**Third fix: a server that nothing can wake.** If every thread waits for something other than a socket or a poll, and no timer is set, the server will never run again. That takes no twin to tell, so it counts as a deadlock in either mode, and before any client has missed it.
It covers an event loop that has missed a wake-up, with any number of idle workers beside it.

**Open, since no rule can tell:** a thread that waits while others still take clients, or have timers. The choice between the two states can't be put off.
Output may be held for only a second, and once some has left that the other state did not produce, that state can never serve ([P1](../docs/promises.md)). So the rule has only what the guests have done by then, and in each case below a healthy primary does the very same.

- *Periodic mode.* The primary has read a request, has not answered it, and has a thread waiting at a semaphore. With `oversleep` in the test's server that is a hang. With `await` it is the same call on the same semaphore, and another client posts it later.
  A rule that fails over for the first does so for every blocking request, such as a queue's, and then for its repeat on the new primary, without end. What tells them apart is a twin that runs the request too, and that is lockstep mode.
- *A checkpoint before any client has missed the thread.* The twins have given the same answers, and one has a thread waiting where the other has none. If the thread was to do a job and end, the one that waits has hung. If it is a worker that should wait for jobs, the other has lost it.
  Only the server's later code says which, so any rule that saves the one server ends the healthy twin of the other. A mutex differs in that it names an owner, who must let go.
- *While the guard stands aside.* Each twin has left a client waiting that the other has answered, so the two are alike in just that way.

In each, the state that is kept is one that a single server with the same fault would have had. No answer is wrong, and none that a client has had is lost.

**Cost.** All output waits while a checkpoint is held: for up to 300 ms, or 800 if the backup can't take over. An answer that is later than that on the primary alone costs a failover, and so can a race in a server whose threads hand requests to each other, up to four in a row.
A rare wait for a mutex that outlasts a cut on the primary alone costs one too. Batches have one more flag, and three messages have new fields.

**Test.** [`test_threads.py`](../tests/system/test_threads.py), from `test_so_does_one_that_deadlocks` on; [`answer_guard_test.cc`](../src/protocol/replica/answer_guard_test.cc); and `Periodic` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc).
`test_in_periodic_mode_a_primary_that_has_missed_a_wake_up_steps_down` and `test_a_thread_that_hangs_before_any_client_needs_it_is_not_copied` are expected to fail.
The second fix's five tests of a hang fail at `2c098f5`. That of a late deadlock did not at first: its server read the fuse again after the checkpoint, which doesn't carry it, and so only the primary hung. The simulator's guests have no threads, so it tests none of this. To it, a held checkpoint is one that is slow to arrive.

Found by: outside testing.
