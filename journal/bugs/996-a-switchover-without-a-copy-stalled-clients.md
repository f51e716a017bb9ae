# Bug 996: a switchover without a copy stalled clients for over 2 s

Found by: outside testing, of [a fix of bug 6](06-a-deadlock-was-copied-over-the-healthy-twin.md#a-switchover-without-a-copy-which-was-undone). No release had it.

**How it showed.** A threaded server's twins had drifted by 150 MiB. On a link of 1 Gbit/s and a crowded host, a switchover kept clients waiting for 2.6 to 3.4 s, against 0.2 to 0.3 before, while the command reported under 0.1 s.
At 300 Mbit/s, a stop of the primary left the survivor alone beside a warm spare.

**Cause.** All of the drift crossed the link and reached both disks before the next answer. With a copy, it is undone from the backup's own shadow.

**Fix.** That change was undone. It has no test of its own.
