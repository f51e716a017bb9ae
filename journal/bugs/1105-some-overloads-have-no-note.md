# Bug 1105: some overloads have no note

**Open.** Found by: outside testing, twice. The second find had the number 1081.

**How it showed.** With default settings, 80 clients of a server with a thread for each connection asked for 40 ms of work again and again. They waited for 3 to 7 s at the median, and the note was empty in 17 to 23 samples of 25, in five runs. A few samples blamed the server's writing, though it wrote nothing. The same work in one thread had the right note in 23 of 25.
With `--cores 2` and requests of 45 us, clients waited for 11 to 31 s with an empty note too. Nothing was lost or wrong.

**Cause, by reading.** [Bug 982's sign](982-an-overload-by-costly-requests-had-no-note.md) is a thread that reads another request long after it was preempted, without having waited since. A thread that has one connection waits after each request, and there the queue is of the threads themselves. On several cores a thread with a backlog gives way, and is not preempted.

**No fix was tried.** The length of the queue of preempted threads would show the first kind, but would also call a few long background jobs an overload.

**A lead, not settled.** On four processors, overloading two cores with costly requests caused takeovers and answers by one machine alone, in three runs of three. Such guests should have six, so crowding is not ruled out.

**Test.** `test_so_does_one_with_a_thread_for_each_connection`, in [test_overload.py](../../tests/system/test_overload.py), is expected to fail. The kind with several cores has none.
