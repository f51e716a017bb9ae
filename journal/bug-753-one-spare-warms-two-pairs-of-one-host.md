# Bug 753: one spare warms two pairs of one host

Found by: a tester, at `bcbca326`.

**How it shows.** Two pairs of a fleet have their primaries on one host. One spare keeps both copies, and another, which started later, stays empty. The host loses power. One pair has its spare in 0.4 s, and the other answers alone, though its status said `warm`.
That was 3 runs of 3. With one copy on each spare it was none of 3. Nothing was lost.

**Cause,** by reading. `warming_plan.cc` lets a spare take any pair that has none, whatever its hosts, and no copy moves to an idle spare. The cold spare then also waits out `fleet.grace_ms`.

No fix was tried, and it has no test yet. One would keep no two copies whose pairs share a host, and skip the grace while output waits.
