# Files lie in the image, over a disk that is never written

> Replaced by [one owner for each path](one-owner-for-each-path.md), as far as the machine's files were changed in the image.

**Problem.** A file that the guest writes must be part of its image or a write-only log. The first runtime
refused to open anything for both reading and writing, and took every write-only file for a log. That
stops nginx at its first `mkdir`. Worse, Redis writes its snapshot and its append-only file write-only,
so every key would have gone to the disk as a "log".

**How is a log known?** Nothing was measured here.

| option | why not |
|---|---|
| By `O_WRONLY` | Redis's snapshot. |
| By `O_WRONLY` with `O_APPEND` | Redis opens its append-only file and its log with the same flags. |
| By name (`*.log`, `/var/log`) | A database's write-ahead log has such a name too. |
| **The operator names them** | Chosen. Forgetting one costs memory and earns a line of advice. It never leaks. |

All else goes into a tree in the image that lies over the disk, as overlayfs would have it: a file is
copied in when first opened for writing, and a removal leaves a marker. A real overlayfs on tmpfs was
no option, since its state is the kernel's and would need a checkpoint of its own. The price is that the
runtime resolves every path itself, a part at a time, or `/var/run/x` and `/run/x` would be two files.

**Files that are only read.** The image holds a path and a position. If the machines' copies differ, a
download that spans a failover is half of each, which no single server would have sent. The comparison
doesn't help: it only forces checkpoints, and the primary's bytes win until the primary dies.

- *Copy every file into the image when it is opened.* Always right, but nginx opens the file for each
  request, so each would send it across the link.
- *Compare size and time.* Cheap, but two checkouts of the same files have different times.
- *Hash the whole file.* A cold 100 MB file could keep the guest from its batches for longer than
  `guest_timeout_ms`, and a slow open would become a failover.
- **Hash up to 4 MiB, and add the time only for larger files.** Chosen. Each machine remembers the
  hash of each version of a file, so a repeated open costs one `fstat`.

A backup that finds another signature stops with the file's name, but only while it hears from a healthy
primary: otherwise it may hold the last copy of the state. A folder's listing had the same flaw, hidden:
the position was the kernel's cookie, which means nothing on another disk. It is now a sorted list in the image.

**Loaded code** needed no check at all. `mmap` of a file already copied it into the image, so `dlopen` lacked
only the right to execute. The image lists the executable ranges, and a restored guest applies the list.
Making the whole window executable would have been one line, and would have made the heap executable too.

**Guessed wrongly.** A machine kept its real descriptors in a table with one slot for each hash, and reopened by path after
an eviction. With signatures, a file that was replaced during a download then gave `EIO` and stopped the backup, where Linux
would have carried on. The table now spares the files that the server has open.
