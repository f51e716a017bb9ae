# Data belongs in a volume, and the volumes can change

Found by: outside testing. Bugs [154](bugs/154-a-dying-primary-was-copied-over-its-twin.md), 1206, 1210 and 1212.

**The problem.** A file that each twin reads for itself is input that isn't replicated, and [no rule tells a damaged copy from a new one](bugs/154-a-dying-primary-was-copied-over-its-twin.md#why-the-rest-stays). A file in a volume has no such trouble.
But nothing told an operator which folders those are. And the advice could not have been followed: `guest.volumes` and `guest.logs` changed only by `create --discard-state`. A machine whose file had the new list passed `check --join`, was then refused, and kept the service down after the next stop.

## Which folders

The runtime [names the folder](../src/guest/filesystem/data_files.h) of each of the machine's files that the server opens once it has had a connection. The status has those under `risks`, the doctor warns of them, and `init` makes them volumes.

| also considered | why not |
|---|---|
| Every file that the server opens | What it reads as it starts is in its memory before a backup joins. Every program's folder would be named. |
| From when it listens | Many servers listen first and read their settings afterwards. |
| The file, and not its folder | A client may have chosen the name, and the status holds nothing of a client's. |
| Under `advice` | To keep certificates on each machine can be a lasting choice, [as two machines can](the-storage-key.md). |

Code that is loaded late, and the C library's own files, are left out by a list. That list only decides what is named.
`init` keeps a volume only if the server still passes the doctor's trial with it, and never takes a folder that the whole machine uses, such as `/etc`. Without `--client` it sees only what a silent connection and two hours of timers make the server open, so the status is the net.

## Changing the lists

Both lists are now part of the service's [release](../docs/operating.md#deploying-a-new-build), as its command is. So a machine whose file has others joins all the same, and says so, and a deploy or `restart --as-configured` takes the new ones.
The first idea was to keep them as settings that twins may differ in, like `outbound.allow`. But a volume is state: two guests that differ in it can't be given each other's image.

| the change | the files |
|---|---|
| A volume is added | It is filled from the disk, within the limits. What the server had made there replaces the disk's, which it never saw. |
| A volume is removed | Refused unless it is empty. To keep its files as the server's own would hide the disk's folder for good, and to drop them would lose data by a slip in one machine's file. |
| A file in the image has become a log | Its bytes are appended to the log on that machine's disk. |

## What `check` tries

A list of settings to compare would go stale with the next field of the fingerprint. So `check` asks the primary for its fingerprint, starts a guest from the files that a joiner would have, and applies the joiner's own test, as `restore` does.
It asks on the channel for files, since a testimony is also posted in etcd, and a fingerprint has the server's environment. A release from before this tells nothing, and a fleet is not asked.

`init` gives a further machine a copy of an earlier one's file, since options can't say what has been changed there by hand.

**Tests.** `Restart` and `MachinesFiles` in [volumes_test.cc](../tests/guest/volumes_test.cc), and [test_changed_settings.py](../tests/system/test_changed_settings.py).
