# Scanning the vessels that ran

**Problem.** [Each process runs in a vessel](processes-in-slots.md), which has page tables of its own, and the tracker knew only a fixed list of cores. So each checkpoint compared the whole image, and cost what exists and not what was written.

| option | verdict |
|---|---|
| A fault log and a protection for each vessel, as for each core | Not built. It would be the cheapest in a pause. But a vessel appears without the host being asked, and its first faults would be lost. Inherited logs mend that, but then each of a hundred vessels still needs the search for writes that take no fault. |
| Each vessel scans itself | Not built. A process that can't dump core can't open its own `pagemap`, and it would have to be dumpable for a moment at each fork. |
| **The host scans the vessels that have run** | Chosen: [`VesselScan`](../src/io/dirty/vessel_scan.h). |

**The rule: a page counts as written if a vessel that has run has it mapped and unprotected.** That needs no set-up before the vessel runs, sees writes that take no fault, and makes protecting a matter of speed alone.
So the host registers a vessel at the first checkpoint after its birth, and learns its regions from `/proc`. It protects a vessel's pages only once twice as many are open as just after the last time, since a page that stays open costs a comparison and not a fault.

- Each vessel counts its turns in the shared memory, and the count is odd while it holds the baton. A vessel whose count is even and unchanged is passed over.
- A fork writes the child by `copy_file_range`, and declares what it wrote. Stores would leave the parent with page tables for every child, and the first vessel is scanned at each cut, since the guest parks there.
- A page that Linux unmaps takes the sign of its write with it. That happens with swap, and as huge pages of shared memory are made or split. On such machines the whole image is compared, and the scrubber stays as a second check.

At first every vessel that had run was scanned each 20 ms between cuts. Under pgbench with 50 clients that took over 80% of each image thread, and the pair slowed its guest for it. Now one vessel is scanned at a time, each at most every 200 ms, and a cut shares its scans among four threads.
The slowing went, but the rate did not rise on the crowded machine where this was tried (222 a second, and then 192).

A burst just after a protection would have counted as the vessel's usual pages, and stayed open for good, so at most 256 count. That was found by reading, and has only been compiled.

Only `--verify` and the tests of [test_processes.py](../tests/system/test_processes.py) show that it misses nothing. What it gains by itself, against comparing everything, has not been timed.
