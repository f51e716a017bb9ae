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

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### The server's own files outside volumes

| when | then |
|---|---|
| the next machine's disk has a file at the same path | The server doesn't see the disk's file, even after removing its own. That holds for the last 16,384 paths that the server has removed, and for a file that came to both disks in the last second before the failover. |
| a program makes the path on the primary's disk | Every call on the path, or beneath it, gives `ESTALE` until the program's file is gone. The primary also looks at 256 such paths each second, so the status names the folder at once, and the error outlasts a failover. |
| a program makes the path while the service is stopped, or has no power | The same, once the service is back. |
| a program makes the path after the server has removed its own file | The new file is one of the machine's. |
| the disk's folder is removed or replaced | The folder stays for as long as the server has something in it. |

### The machine's files

The server can only read these. Opening one for writing, `access` with `W_OK`, and truncating, removing, renaming, replacing or linking one, or changing its mode, owner or times, all give `EROFS`.

**Put any SQLite database that somebody changes in a volume.** Outside one, SQLite opens a database read-only, and sees the commits of that machine's programs, which another machine's copy may lack. It can't open a database in WAL mode at all, since it would see no commit.

**Put new contents on every machine under a new name, before the server asks for that name.** A file that is opened afresh is whatever that machine has. So unequal copies cost checkpoints, and at a failover the file seems to have been replaced.

**Copy large files with their times.** An open file is known by its contents, and above 4 MiB by its time too.

### Open files in a failover

No byte that the server has read ever changes with the machine. To ensure that, a machine reads all of a large file once, and [tags each block](bugs/39b-large-files-pass-for-equal.md).
Up to 64 MiB, `open` waits for the tags, about 0.1 s at most. A larger file is tagged while it is open, in 8 s for each GiB.
If a failover comes before the last tag, a read of an untagged block waits until the new machine has compared all the tagged blocks. If those are equal, the server reads on from the new machine's copy, as if it had opened that copy.

Three things keep an open file readable, whatever happens to the disks' copies:

| | |
|---|---|
| The backup opens the file too | Above 256 KiB, `open` asks the backup to open its copy, and waits a round trip of the link for the answer, which holds for a second. So a server opens at most one new such file in each round trip. If the backup's copy is missing or different, `open` also waits for a whole spare copy. A periodic backup opens smaller files at the next checkpoint. A machine keeps up to 16,384 files open for the server, or what `abreast`'s hard limit on open files allows. From about half of that number on, some are opened again by their paths. |
| The image keeps **a spare copy** | A machine reads the spare copy if its own file is missing or different. Files of up to 256 KiB have one from the next checkpoint, as do larger files up to a total of 8 MiB in 2 s. Any other file has one after about 40 ms for each MiB, at the next checkpoint or second. Spare copies don't count towards `files_mib`. They take up to a sixteenth as much on top of it, or a quarter with the copies of small files. |
| A file that is replaced or removed on the primary's disk is copied into the image | That begins at the next checkpoint or within a second, and goes at about 100 MiB a second. Until it is done, a machine that lacks the old file can't join. The copy counts towards `files_mib`. Above 4 MiB the copy is made even if the new file is equal. A file that was only renamed still follows that machine's disk. |

A backup that has neither an equal copy nor a spare one leaves the pair, and names the file. It finds that out as it joins, or as soon as its guest reads the file.

**No answer depends on a file that only one machine could read.** A file is *outsize* if it is larger than a sixteenth of `files_mib`, by default 256 MiB.

| the server opens | then |
|---|---|
| an outsize file that the backup lacks | `open` gives the backup 0.5 s to get it, and then copies it into the memory that the server has left. If `guest.memory_mib` has no room, `open` gives `ENOMEM`. |
| a file while there is no backup, or during a deploy | `open` waits for a whole copy, about 2 to 10 ms for each MiB. The last 16 such copies are kept for 10 s after their last `open`. |
| an outsize file while there is no backup | It is opened at once if the last backup has said that it has that file. Otherwise it is copied, as in the first row, unless a backup that has it joins first. Without memory for that, `open` gives `ENOMEM` after 1.5 s. |
| an outsize file as it starts, or as a new build | It is opened at once, and **all answers wait** until a backup has opened it too, or it is closed. If no backup comes within 5 s, it is copied into the server's free memory until one does. The status says when answers wait for this. |

An outsize file that two machines had is not copied when the backup leaves. So if that machine then loses the file, and the primary is lost too, reads give `EIO` until you install it. The same holds for any file that was opened in `solo` mode or after `abreast serve-alone`.

A backup compares a large file at 1 MiB for each checkpoint or read. If the backup takes over before it has found a difference, reading the part that differs gives `EIO`.

### Files that change in place

If another program changes a file in place, the server's descriptors show the change at once, as on Linux, and its mappings don't.

| the file | then |
|---|---|
| is changed on a periodic backup's disk alone | A takeover goes on with the spare copy, until the file is changed again or asked for by its path. |
| only grows | It gets a spare copy at once, which [grows with it](bugs/140-a-growing-file-stopped-its-open.md), up to an eighth of `files_mib`. |
| is large, and is rewritten without rest | It can have no spare copy, so `open` gives `ENOMEM` unless the backup has an equal file. If it is open already, a backup that lacks it leaves. |

### A machine that loses a file

A machine has lost a file if it refuses a path that the server has looked at or opened before, or fails a call with an error such as `EIO`. That machine's log names the path.

| lost on | then |
|---|---|
| the primary alone | The backup takes over at the next checkpoint, and clients get its answers. |
| the backup alone | The pair is not `protected`, and its obstacle is `backup_fails_server`. That lasts until the server finds the file there again, or the primary loses the file too, or for a minute after the last failure. |
| both | The server gets the error, as on Linux. In periodic mode that costs a failover. |

So remove a file only once the server no longer asks for it. A file with the wrong contents is noticed only if the server stops listening because of it, or drops a client that its twin answers. The second doesn't count if the two machines' files have differed harmlessly in the last five minutes.

### All files

**All of the server's views of a file agree,** as on Linux: its descriptors, mappings, hard links and `stat`. An open file keeps its inode number through failovers, and so do the libraries that the server is linked with.
No other file shows that inode number, even if the next machine's disk has given the number to another file.

| about | what holds |
|---|---|
| room | A file may be sparse, up to 4 TiB. Beyond `files_mib` writes give `ENOSPC`. Stores through a mapping never fail, and count as memory until it is unmapped. |
| locks | `flock`, POSIX and OFD locks work as on Linux, and survive a failover. In a volume they exclude [other programs'](../docs/mount.md). On up to 1,024 of the machine's regular files and folders, each machine's kernel holds them too, as shared locks. One more gives `ENOLCK`. A backup on which a writer is in the way takes its lock at the first checkpoint after that writer has let go. If the writer changes that file meanwhile, the server reads the spare copy until it has given up its locks there, or gets `EIO` if there is none. Other files that the lock stands for are whatever the new machine has. |
| mappings | A file may have any number of mappings, and each follows `write` and `truncate`. Shared ones follow each other's stores too, but where a writable one overlaps another, each change of the mapping in use costs a fault, and a futex is known by its address alone. The first store to each page of a private mapping costs a fault, and scattered stores take up to 2,048 protected ranges. A private mapping doesn't follow stores through a shared one. Beyond the file's end a mapping holds zeros, where Linux raises `SIGBUS`. |
| folders | They are listed in the order of their names. The working folder and open folders follow a rename in the image. If another program renames one of the machine's folders, they stay with the old path. |
| bind mounts | A path is known by its text, once links are followed. So a second path that a mount gives to a folder shows only the machine's files, and none of a volume's or the server's. |
| logs | A log exists if the machine's disk has it or the server has opened it, and always seems empty. `ftruncate`, `chmod`, `chown` and `fsync` succeed, and do nothing to it. |
| `/proc` and `/sys` | Their files are copied when they are opened, up to 64 MiB, and can't be written. `/proc/self/fd` lists the server's descriptors, and leads to those that are files in the image. `/proc/uptime`, and the process's `cwd`, `root`, `limits`, `stat`, `statm` and `net/if_inet6`, describe the guest too. The rest describe the real process and machine. |

### Watching

`inotify` works on volumes and on the server's own files, and its watches outlive a failover. It also tells of what other programs do through [a mount](../docs/mount.md), on any machine.
So to have a server notice a renewed certificate, keep the certificate in a volume. To watch one of the machine's files gives `EOPNOTSUPP`, and the refusal names the folder to add to `guest.volumes`.

A guest may have 128 instances, 262,144 watches, and 16,384 unread events in each instance. Unlike Linux's, this `inotify` reports a file under each of its hard links, and never under a name that has been removed. To list a folder is no `IN_ACCESS`.
