# The runtime notes lines

**Problem.** The image threads compared 15 KB to send 211 bytes. Four in five of those pages had had no fault: the runtime had noted them, for one connection or one segment. And each round scanned a table of 64 KiB to find them.

| Option | |
|---|---|
| A mask of lines for each page | Not built. The table to scan would be eight times as large. |
| A bit for each 512 bytes, in today's table | Not built. A connection straddles two, and the guest would still write to lines that the host keeps reading. |
| **A ring of runs of lines** | The guest appends four bytes, and the host merges them by page. The guest never waits: a host that is lapped compares all noted memory. |

**The risk.** With pages, code could note one field of a connection and write another. So connections lie in *slots*, and a note of any part covers the whole. Segments are noted exactly.
The tests' driver can check after each batch that every changed line was noted, and does so for twins and for dialling. Tried on the other guest tests too, it first complained in two, whose threads run on between batches. It now waits until none does.
The scrubber's suspects are lines too, or a busy neighbour would clear a missed write.

**It gained little at first.** The main load on 2 million cards, without storage, three runs each in turn, on a calm EPYC. The image threads' time includes their polling before cuts, and the third pair was also being profiled.

| | image threads of both machines, cores | pause, ms | p99, ms |
|---|---|---|---|
| pages, `90ef6a6` | 0.84, 0.84, 1.33 | 0.143, 0.149, 0.129 | 0.41, 0.43, 0.38 |
| lines, `837c06e` | 0.81, 0.78, 1.23 | 0.144, 0.128, 0.112 | 0.42, 0.48, 0.37 |

The profile showed ten lines costing nearly what a page had. `Image::prefetch` had been compiled to a single `ret`: GCC takes a loop of nothing but `__builtin_prefetch` to have no effect.
The hint is now an instruction that it may not drop.
