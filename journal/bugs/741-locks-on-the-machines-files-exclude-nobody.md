# Bug 741: a lock on one of the machine's files excluded no other program

Found by: outside testing, by reading.

**How it showed.** The server was given a lock that another program held. So SQLite, on a database outside a volume, could read half of that program's commit.

**Cause.** The server's locks are in its image, and the machine's kernel never heard of them.

| option | |
|---|---|
| Refuse such locks by name. | SQLite could then open no database outside a volume, not even one that never changes. The manual says that it can. |
| Ask the kernel whether the lock is free. | A writer could still begin while the server reads. |
| **Take the lock in each machine's kernel too.** | Chosen. |

**Fix.** [disk_locks.h](../../src/guest/filesystem/disk/disk_locks.h). The kernel is asked first, and its locks follow the image's after each change and each checkpoint. A call that waits looks again every 10 ms.
An exclusive `flock` is only shared in the kernel. The server can't write the file, and its own twin or its last build may be on the same machine.

## A writer on the survivor

A writer on the backup's machine alone can be in the way of a lock that the primary was given. After a takeover the server then had a lock that this kernel didn't hold, and read `old;` before it and `new;` after it. Nor did the kernel hear of locks on folders.

| option | |
|---|---|
| Drop such a backup. | Any commit on its disk could cost a copy. |
| Delay the takeover, or the read, until the writer has let go. | A stuck writer would keep the service down, and the server would still read one half from before the commit and one from after it. |
| **Don't follow that change while the server keeps its lock.** | Chosen. On Linux the writer would have come after the server, and so it seems to. |

**Second fix.** Each machine notes whether its kernel holds the server's locks, and what the file was like if it took them late. A change from before then is not followed. The server reads the spare copy, or gets `EIO` by name if the file has none. A later change is a writer's who ignores locks, and is followed as before. Locks on folders now reach the kernel too.

**Cost.** Without a spare copy, one transaction can fail after a takeover. So it does if this disk's commit came before the server's lock, but the machine had not looked since.

## What has no fix

- A lock may stand for other files than its own. The survivor's copies of those are whatever its own programs have made of them, and the dead machine's are gone. Nothing says which files are meant, so none can be kept. The manual says that they seem to have been replaced.
- A file that is overwritten in place can be read half and half on Linux too.
- A program may make a file at one of the server's own paths on both disks, in the last second before a failover. To the survivor that looks exactly like a file that only its own disk has got, which must leave the server's file alone: `StayTheServersWhateverTheNextDiskHas` in [volumes_test.cc](../../tests/guest/volumes_test.cc) makes one just before its takeover. `ESTALE` in doubt would fail a sound server there. Only the dead machine knew which it was.

**Tests.** Those in [test_volumes.py](../../tests/system/test_volumes.py) that name this bug, or call `read_beside_the_backups_writer`. Each of the second fix's three failed without it.
