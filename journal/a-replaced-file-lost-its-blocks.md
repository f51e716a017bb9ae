# A replaced file lost its blocks, and a machine its seat

## How it showed

Twice a keeper or a spare came back from a power cut without its seat, though its disk was sound. Outside testing did not see it again in 66 cuts. Both disks were gone before anybody looked, and nothing was logged.

## The cause

A seat's promise is replaced up to five times a second: write a draft, sync it, rename it over the old file, sync the folder. That is the usual way, and on ext4's default it is safe.

With `data=writeback`, as the lab mounts its disks and as some operators do, ext4 frees a file's blocks as soon as its last name goes, and doesn't wait for the journal (`ext4_free_blocks`). With `discard` the drive is told at once. Without it, the next file may take them.
So between the rename and the folder's sync, the disk's journal still names the old file, whose block is already zeros. A power cut then leaves a promise of the right size and no content, and `Seats::read_disk` rightly drops the seat.

The gate then met it a third time, and the log said that the promise was damaged.

## Wrong guesses

Both failures came about a second after a keeper's last commit, so we suspected the discard, the reuse of segments, and the survey. But a discard comes two seconds after that commit, so none had begun. What the two had in common was load, which keeps the floor rising and the promise being replaced.
The simulator can't show it, since a disk in memory keeps a replaced file whole.

## The fix

| option | against it |
|---|---|
| Mount the lab's disks with `data=ordered` | It hides the bug from us, and not from users. |
| Two files in turn, or two places in one file | It saves a sync, but changes a stored format, and mends only the promise. |
| **Keep the old file open until the folder is synced** | Chosen. It is one descriptor, and serves each file that is replaced. |

The kept record, a volume's notes, a sealed key's drop-in and an archive that replaces yesterday's had the same hole, and now share `replace_on_disk`.
So had a removed segment that was too small to become a blank: it was freed before the folder's sync, and could come back with no header. If it was the newest, as after a failed write, the whole store would have counted as damaged.

**Test.** [folder_test.cc](../src/io/disk/folder_test.cc) demands that the folder is synced before the kernel tells of the file's end.
