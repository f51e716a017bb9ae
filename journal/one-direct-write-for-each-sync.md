# One direct write for each sync

**The problem.** Cuts now follow the disk, so a commit's time on its disk counts one and a half times in each answer. A commit went into the page cache, the sync wrote it back, and after each MiB the store's thread dropped the cache before it reported.
[An earlier trial](a-store-overwrites-its-files.md) found that `O_DIRECT` gained too little, but a sync then took 0.7 ms.

**One thread by itself** overwrote a file 400 times for each figure, on the host's ext4, which has no journal. Other work ran on other cores. These are p50 / p99 in µs, from one run.

| | 4 KiB | 28 KiB | 80 KiB | 256 KiB |
|---|---|---|---|---|
| cached, then `fdatasync` | 100 / 328 | 168 / 597 | 168 / 509 | 230 / 825 |
| **direct, then `fdatasync`** | 92 / 158 | 125 / 426 | 118 / 340 | 163 / 614 |
| direct, with `O_DSYNC` | 91 / 248 | 122 / 416 | 116 / 542 | 171 / 580 |
| direct, and no sync | 46 / 163 | 76 / 179 | 67 / 145 | 112 / 416 |

`O_DSYNC` gains nothing more on a disk that has no forced unit access, and would make each MiB of a base a sync.

**The design.** [`Appender`](../src/io/disk/appender.h) gathers what is appended, and writes it at the sync, or when it has 1 MiB. So the commits that share a sync share a write too.
A survey first has the gathered bytes written. Otherwise a later sync could bring a commit to the disk that the survey had not seen. If that write fails, the next sync says so, as Linux would.

**What it gains by itself,** with [the lab and method of the other trials](threads-stay-awake-between-commits.md#the-trials), is small: 20 µs of each commit. The disks' stage went from 0.507 / 2.75 and 0.507 / 3.01 ms to 0.483 / 2.49, in one run.
A sync under load takes twice what it does alone. Each of its steps ends by waking a thread on a core that has halted, which takes about 45 µs on this virtual machine. We take that for the cause.

## Tried, and not kept

| | |
|---|---|
| A compaction's share is written after the commit, between two syncs, and not in the commit's frame | With pinned threads the disks' stage was 0.491 / 1.64 ms against 0.491 / 1.38. The sync fell from 345 to 197 µs, but the separate write took 132. By the first table 50 KiB more cost a commit next to nothing, and a second write does. |
| Beginning a segment off the store's thread | Not built. It takes 1.0 to 1.3 ms, once in 64 MiB, so it delays about one answer in a thousand by that. |
