# Bug 477: two kills pass for a request that crashes the server

Found by: one fresh seed with overlapping faults.

**How it shows.** A lone primary's guest is killed. The service comes back from its disk, and the new guest is killed too, in its first milliseconds. A client whose request was being tried just then is said to have crashed the server twice, and is reset. No answer was wrong or lost.

**Cause,** by the trace. The trial of [bug 82](82-a-servers-own-bug-ends-both-twins.md) takes any death of the guest for its suspect's doing.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) it takes three kills in one sender's own turn. To ignore SIGKILL would not do, since a request that exhausts the machine's memory ends the server in that way.

**Test.** `AGuestThatIsKilledTwiceCostsNoConnection` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
