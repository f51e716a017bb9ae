# Bug 982: an overload by costly requests had no note

Found by: outside testing.

**How it showed.** The authorizer with `--work 1000` got about twice the requests that it could answer. Clients waited for up to 11 s, and the primary's note was empty in 26 samples of 28. Nothing was lost, and the pair stayed.

**Cause.** The controller knows that clients wait for the guest only if a batch takes long. But a thread that has been preempted holds no batch up. Input is then taken promptly, and piles up in the guest's sockets, where no reading looks.

| option | why, or why not |
|---|---|
| Go by the count of preempted threads, which the host has | Not tried. A thread that only keeps house would raise the note. |
| Count the connections that have unread bytes | Not tried. It costs every request a store, and a server may leave a connection unread on purpose. |
| Add the wait to the controller's delay | Not tried. That delay also pushes input back and parts pairs, and nothing was wrong with either. |
| **A thread reads another request, though it was preempted over 250 ms ago and has not run out of work since** | Chosen. [The runtime](../../src/guest/threads/overload.h) tells the host, and the status has the note for a second from then, unless it has another. Nothing else acts on it. |

The tester's script now has that note in 25 samples of 25. With two cores it had it in 10 of 11. There, on a crowded machine, the pair also failed over, before the fix as after it, which was not traced.

**What is left.** A queue inside the server, behind a thread that reads promptly, is not seen. Nor does the runtime of 0.1.0 tell of any.

**Cost.** A comparison in each read of a socket, and a store in each wait.

**Tests.** `test_a_server_that_costly_requests_overload_says_so_while_that_lasts` in [test_overload.py](../../tests/system/test_overload.py). `OneThatFindsAnotherRequestLongAfterItsPreemptionIsOutrun`, and the one after it, in [threads_test.cc](../../tests/guest/threads_test.cc).
