# A deadlock on the primary alone was copied over its healthy twin

**How it showed.** The missing answer passed for a miscompare, and the checkpoint put the deadlock into both replicas. Nobody was answered again, while the status said `protected`.

**Cause.** Only threads that compute counted as runaways. One that waits looked idle.

**First fix: mutexes.** The guest knows a futex that is a held mutex by glibc's layout. Each circle of threads that wait for each other's mutexes counts as a runaway. In lockstep so does any untimed wait for a mutex, once however many there are, which finds a forgotten unlock too. A primary with more runaways than its twin is not copied, and steps down.
In periodic mode a circle is never taken for [bug 42](bug-42-a-long-request-caused-one-failover-after-another.md)'s long request, and the first checkpoint after a switchover is guarded like any other.

**Second fix: any wait.** A condition, a semaphore or a read-write lock names no owner, and is how healthy threads idle. So the rule looks at what clients see. If the twin has answered on a connection where the primary has written nothing, the backup holds the whole checkpoint back
([`AnswerGuard`](../src/protocol/replica/answer_guard.h)). The primary runs on. If it writes there within 300 ms the checkpoint is installed, and if not the backup takes over. That also finds a deadlock that closes only after its answer was missed.

Twins that race can look the same: one gives a queue's last item to a client that polls, and the other to one that waits. A first try guarded every server in which one thread had lately woken another.
Redis, with `BLPOP` against `LPOP`, `SUBSCRIBE` against `PUBLISH`, and `UNLINK`, on several cores or with `io-threads`, then failed over four times in its first seconds. So the guard now needs a thread that uses sockets and is waiting for something else, or an answer from a thread that another had woken.
The same three loads then had no failover in 28,000 miscompares. A tester got memcached to fail over, with quiet gets and new connections, so an answer no longer counts if its thread has read from a socket since it was woken. For other servers the guard stands aside if the backup has left a client waiting too, or has done so in the last five minutes and the twins now differ in more. And each machine takes over for this at most twice, until five minutes have passed without it.

**Open:** a wait that no twin shows to be wrong. In periodic mode no twin runs. In lockstep, a checkpoint may come for another reason before any client has missed the thread, or while the guard stands aside.
The primary then has a thread that waits for a condition and a client that has no answer yet, and so has a healthy server that is asked to wait for an item. Nothing outside the server tells the two apart.

**Cost.** All output waits while a checkpoint is held: for up to 300 ms, or 800 if the backup can't take over. An answer that is later than that on the primary alone costs a failover, and so can a race in a server whose threads hand requests to each other, up to four in a row.
A rare wait for a mutex that outlasts a cut on the primary alone costs one too. Batches have one more flag, and three messages have new fields.

**Test.** [`test_threads.py`](../tests/system/test_threads.py), from `test_so_does_one_that_deadlocks` on; [`answer_guard_test.cc`](../src/protocol/replica/answer_guard_test.cc); and `Periodic` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc).
`test_in_periodic_mode_a_primary_that_has_missed_a_wake_up_steps_down` is expected to fail. The simulator's guests have no threads, so it tests none of this. To it, a held checkpoint is one that is slow to arrive.

Found by: outside testing.
