# A file has one node, from its first opening on the disk

> Replaced by [one owner for each path](one-owner-for-each-path.md), as far as files were copied in.

**Problem.** Opening a disk file for writing copied it into the image as a new object, and whatever had it open already stayed on the disk's copy. A
SQLite connection that was read-only never saw a later commit. The copy also had a new device and inode number. SQLite matches its connections
by those, so it did not even know that the two shared a file. Locks always succeeded, on the ground that there is no other process; but `flock` and
OFD locks belong to open files, and keep a server's own threads apart.

The checks in `tests/guest/{coherence,lock,sqlite}_checks.cc` run on bare Linux and in a guest.

| option | why not |
|---|---|
| Copy a file in when it is first opened, for whatever purpose | nginx would send each file that it serves across the link. |
| At the copy, search the descriptors and swap those with the same path | Mappings outlive descriptors, hard links have other paths, and locks would have to move. |
| **One node, as Linux has one inode** | Chosen. Descriptors, mappings, locks and names all hang on it, and the copy changes only where its bytes lie. |

**How a path finds the node.** Machines number their files differently, so a node is found by its path and signature, and keeps the numbers that it was
first seen with. Made-up numbers for every file would be steadier still, but the loader knows the libraries that it has loaded by their real ones, and
would load one twice. Hard links on the disk are compared on the machine in hand, and only for files that have several.

**Mappings are copies that the node keeps up to date.** A `write` goes to each. A private mapping is spared the pages that differ from the file, which
are those that the server has changed. A writable shared mapping is where its bytes live, and `read` fetches them from there. Before, a file could have one
shared mapping, which SQLite outgrows when its write-ahead log passes 4,096 pages.

**Stores through one shared mapping must show in another** of the same bytes, at once, and no call announces them.

| option | why not |
|---|---|
| Refuse the second mapping | The first version did. But a reader's mapping and then a writer's is the very case at hand. |
| Reconcile at each system call | Stale in between, in silence. |
| Map one page of the image at two addresses | Exact and free, but write tracking knows a page by one address, and a mistake there loses data. |
| **Pass each page's ownership on by faults** | Chosen. Every change to the image is an ordinary store, and only mappings that overlap pay: about 13 µs for a store through one and a load through the other, on a busy machine. |

Taking turns never ends for one instruction that needs a page through both mappings, such as a store across the seam of a one-page ring buffer. Refusing
adjacent mappings was no answer, since two small ones land side by side by chance. That instruction is run with the processor's trap flag set, and its changes are merged afterwards.

**The other stubs** were gone through one by one, each with a check that passes on Linux. `setrlimit`, priorities, `prctl`'s settings, `chmod` of a disk
file, `O_PATH`, `F_SETPIPE_SZ` and `msync`, with which libraries probe addresses, had all claimed a success that the server could find to be false.
