# Bug 995: a switchover without a copy kept the backup's hang

Found by: outside testing, of [a fix of bug 6](06-a-deadlock-was-copied-over-the-healthy-twin.md#a-switchover-without-a-copy-which-was-undone). No release had it.

**How it showed.** A thread had hung on the backup alone, and the sound primary was sent SIGTERM. A later request that needed that thread got no answer, in 2 of 2 runs. Before that fix it was answered in 0.02 s.

**Cause.** The backup knew only that the twins' waits differed, and not which guest was well. It kept its own, and then the old primary ended.

**Fix.** That change was undone. It has no test of its own.
