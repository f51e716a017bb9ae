# Bug 998: a power cut just after a slow takeover needs a revival

Found by: outside testing, of the fix of bug 1021.

**How it shows.** With etcd 170 to 200 ms away, one replica died, and the power failed 1 s later. The service stayed down and advised `--revive`, in 3 of 3 runs. Before that fix it came back in 2 of 2, and at that light load its stalls were only 0.2 to 0.5 s longer.

**Cause.** To keep the bound of 2 s, a sole disk's first answers no longer wait for a slow etcd. Its notice is marked as outrun meanwhile, and nobody recovers from such a disk without an operator. A reviewer found the same by reading: P7 was weakened for P3.

**Open.** No fix has been tried, and it has no test.
