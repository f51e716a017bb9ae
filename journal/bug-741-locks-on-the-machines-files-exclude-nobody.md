# Bug 741: a lock on one of the machine's files excluded no other program

Found by: outside testing, by reading.

**How it showed.** The server was given a lock that another program held. So SQLite, on a database outside a volume, could read half of that program's commit.

**Cause.** The server's locks are in its image, and the machine's kernel never heard of them.

| option | |
|---|---|
| Refuse such locks by name. | SQLite could then open no database outside a volume, not even one that never changes. The manual says that it can. |
| Ask the kernel whether the lock is free. | A writer could still begin while the server reads. |
| **Take the lock in each machine's kernel too.** | Chosen. |

**Fix.** [disk_locks.h](../src/guest/filesystem/disk/disk_locks.h). The kernel is asked first, and its locks follow the image's after each change and each checkpoint. A call that waits looks again every 10 ms.
An exclusive `flock` is only shared in the kernel. The server can't write the file, and its own twin or its last build may be on the same machine.

**Open.** A writer on the backup's machine alone can be in the way of a lock that the primary was given. If the backup takes over before that writer has let go and a checkpoint has followed, the server has a lock that this kernel doesn't hold.
To drop such a backup would let any commit on its disk cost a copy, and to delay the takeover would let a stuck writer keep the service down. Locks on the machine's folders are still only the server's.

Two neighbouring differences need no fix. A file that is overwritten in place can be read half and half on Linux too. And a file that is put on a primary's disk just before that machine dies is known to no survivor.

**Tests.** `test_a_lock_that_another_program_holds_is_not_given_to_the_server` and `test_the_servers_locks_keep_writers_out_through_two_failovers` in [test_volumes.py](../tests/system/test_volumes.py).
