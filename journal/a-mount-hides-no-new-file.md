# A mount hides no new file

Found by: [a reading](a-reading-of-restarts-volumes-and-replays.md), as its find 5.

**The problem.** A deploy fills a new volume from the disk, and the mount covers that folder only when it is next started. A file that a program wrote in between was on the disk alone, and then hidden. The status did not name the unmounted volume either, since it went by the list that `abreast` had started with.
The same holds between `create` and a first mount, and between a boot and a mount that starts late.

| option | |
|---|---|
| Compare the folder with the volume | The disk's files are stale by design, so they differ after every reboot. And the mount must start before the service does. |
| Copy new files into the volume | A changed file can't be merged, and two machines may each have one. Only an operator knows. |
| Mount before the deploy | One unknown volume fails all of a mount's, in every stored runtime. And a machine can be forgotten. |
| Leave the folder uncovered | Programs would go on reading stale files and writing astray, and one could write between the look and the mount. |
| **Cover it, look for files that have changed since it lay open, and serve nothing if there are any** | Chosen. The path fails as an ended mount's does, the log names the files, and the status says what to do. |

**Since when.** [`CoverNotes`](../src/io/mount/cover_notes.h) keeps that for each volume. Files are judged by their time of change, which `mv` and `cp -p` move too.

| the machine | counts from |
|---|---|
| fills the volume, or hears of the deploy or the order to restart beforehand | then |
| hears of it only afterwards | the last start of its mount. That may name files which the volume has. |
| had it covered in an earlier boot | this boot |
| has never mounted, or an operator has unmounted it in this boot | nothing: the folder is then what the next `create` starts from |

Two first drafts were wrong. A joiner noted the time of its join, which is after the fill. And the replica and the mount shared one folder of notes: but the replica's user can't write in a folder of root's, and root must not write where that user can plant a link.

## Programs that were there first

A mount covers only those who come by the path afterwards. A program with a file open, or with its working folder there, went on writing to the disk, and [nothing told](a-review-of-the-limits.md#the-bugs).

| option, by reasoning | |
|---|---|
| Make its writes fail, by the immutable flag | Only some file systems apply that to open files, and the flag outlasts Abreast. |
| End the program | It is not ours. |
| Watch the folder by fanotify | That tells only after the write, and not at all while the mount is down. |
| Try a read lease on each file | It shows no working folder, names no process, and fails on NFS whoever writes. |
| **Look in `/proc` after covering, and count the folder as lying open while anybody holds it** | Chosen. The mount serves nothing and names the process. The next look names all that has been written since, by the rule above. |

[`holders_of`](../src/io/mount/holders.h) goes by inodes, so it also finds a holder that came by a hard link or a bind mount. A fill under such a mount doesn't close the folder either, since the holder writes on.

**What is left.** A file that is removed from the disk while the folder lies open stays in the volume. A mount namespace to which mounts don't spread has the volume unmounted, and its programs are found only while they hold something.

**Tests.** [cover_notes_test.cc](../src/io/mount/cover_notes_test.cc), and `test_nothing_is_hidden_that_a_program_writes_by_what_it_held_before_the_mount` and the two that call `hides_no_file_of_a_volume_added_by` in [test_mount.py](../tests/system/test_mount.py).
