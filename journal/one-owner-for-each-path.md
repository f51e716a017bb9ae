# Each path has one owner

## The problem

The image lay over two live disks. The server could change or remove any file, in the image alone, while other programs changed the disks. So one path could have three versions, and the runtime guessed which was meant, by times, numbers and
first megabytes. Each round of testing found a habit that the guesses got wrong, with no fault at all:

| bug | what happened |
|---|---|
| 157 | SQLite opens its file for writing, so the file was copied in. A server that only queried it went on approving a card that the operator had blocked. |
| 158 | After one `ACL SAVE`, Redis said OK to loading a new file, and read its own old one. |
| [33](bugs/33-removed-file-came-back.md), [141](bugs/141-delivered-files-had-the-wrong-bytes.md) | The disk still had a job that the server had removed. What was appended to that name was missed, and a renamed spool brought finished jobs back. |
| [116](bugs/116-the-filter-of-removed-names-filled.md) | A Bloom filter of removed names hid files that nobody had removed. |

No further rule could settle these. A program that appends to a name which the server has removed means a new file, and the disk shows an old one that has grown.

## The options

| option | why not |
|---|---|
| More guesses | Each of the five fixes of bug 141 was one, and three cases stayed open. |
| Write the server's changes through to both disks | Twins write at different moments, and a restored backup has written what never happened. Card data would reach the disks in the clear. |
| Copy the whole file system into the image | No update of a certificate or a tariff would ever show. |
| **One owner for each path** | Chosen. It breaks set-ups whose server changed the disk's files, until their operator names a volume. |

A volume is read once, and the runtime never asks a disk about it again. All else is the machine's and read-only, but for new names that the server makes.

## What followed from it

**The tree became one of nodes.** It had been one ordered set of whole paths, which suited an overlay: a rename of a folder copied every name in it, and a listing walked all its descendants. Now a folder has its entries,
so both the server's calls and a file server for other programs use [the same few operations](../src/guest/filesystem/tree.h). The working folder is a node, so nothing has to follow renames.

**The host reads the volumes, and streams them.** The first plan had the guest read its folder. But the guest is an unprivileged user, and a volume that is a file system of its own has a `lost+found` that only root can enter.
Leaving such files out would lose them in silence, and refusing would refuse the commonest case. A mount for other programs also covers the path. So [the host](../src/io/launch/volumes.h) walks the folder, following no link in it, and `create` uses the same walk to say what it found.

**So the server is now held to modes.** It used to be allowed anything, since only the image changed. Now the image may hold files that it could not have read, and other programs rely on their modes.

**The server's own paths need a little memory.** A pid file must stay the server's though the next disk has an old one, and yet must not hide a file that an operator deploys there, which was bug 158.
[A claim](../src/guest/filesystem/claims.h) tells the two apart by facts of one machine alone: its primary saw the path free and now sees it taken, or the file has changed since that machine took over. The answer is then an error, and never a choice between versions.

- Comparing the file's time with the claim's alone was simpler. But then a file on the backup's disk alone would have failed the server after a failover.
- Looking only when the server asks would have missed a file that was deployed on both machines before a failover. So the primary looks each second. A file that comes in the last second before a failover is taken for the next disk's leftover.
- A start from storage looked like any takeover at first, so a file that was deployed while the service was stopped passed for a leftover. Now such a guest compares with the claim's own time.
- Dropping a claim with its file would show the next disk's leftover as soon as the server removed its own. So the last 16,384 are kept, by their exact paths. They can hide only a file that had that very path before the server removed its own.

**SQLite needed one rule of its own.** Given `EROFS` it opens the database read-only, and then sees each commit, as it should. But in WAL mode it made its own `-wal` and `-shm`, as new files, and would have answered from its cache for ever.
So opening `NAME-wal` is refused where `NAME` is one of the machine's files.

**Bind mounts are no longer followed.** That table existed so that a change by one path showed by the other. Reading it means asking the kernel about paths that may now be served by the guest itself.

## What went

Removed names of the machine's files, with their filter, listings and searches; later files; copying a file in to change it, and keeping it coherent with its other hard links; files that outlast a name on the disk; bind mounts.
What keeps a read-only file the same on both machines stayed, and is now apart, in [`disk/`](../src/guest/filesystem/disk/disk.h). [Bug 34](bugs/34-replaced-file-was-lost.md) stays open for those files, and no file in a volume can meet it.

`src/guest/filesystem` went from 6,437 lines to 5,702 with this change, although it gained volumes and permissions. In one lab on a busy machine, a volume of 1 GiB and 100,000 names was filled and its server running 2.3 s after the start.
