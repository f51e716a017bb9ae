# A second seat has the server's program

## The problem

A commit has the image, but not the code that runs it. [A reading of keepers](a-reading-of-keepers.md) found that a build which was deployed while there was no backup lay on the primary alone. Answers left, that machine was destroyed, and the other two held a state that neither could run.
The simulator hid it, by having an operator copy the files from the machine that was gone.

All that a state needs outside its image:

| what | could a lone primary have the only copy? |
|---|---|
| A deployed build, with its libraries and runtime | Yes. |
| What `abreast restart` takes from the disk. With storage each restart begins alone, and a plain one takes up any update | Yes. |
| What `abreast create` or a revival starts from, if no joiner comes | Yes. |
| The command, its environment, the cores and the lists of volumes and logs | No: they are in each commit's description. |
| A volume | No: it is read into the image before the server starts. |
| One of the machine's files that the server has open | Only a large one: see below. |

## Options

| option | against it |
|---|---|
| Refuse each such command without a backup, unless the risk is named | A restart with storage never has a backup, and a build that crashes both twins leaves none. So the flag would be given just when it matters. And each new command would have to remember it. |
| Put the files in the tail, or in the description | They would lie in the deploy's stall, and in each failover that needs a whole image. The store's format would change. |
| The keeper fetches them, as a backup does | A keeper often has no route to the replicas. |
| Give them to every seat as soon as they are known | Each start would carry them twice more, beside the first resync, and nearly always for nothing. |
| **A keeper's commit counts only while a second seat has the guest's files,** and the primary gives them when none has | One more condition at the gate. |

The rule doesn't ask how the files came. [`FileCopies`](../src/protocol/deploy/file_copies.h) knows that a partner has them, so a failover sends nothing and waits for no handshake. It knows seats by their IDs, so a machine that has been wiped and seated again no longer counts.
A process that has just started knows nothing, and asks. Its keeper needs the whole image then anyway.

- A deploy gives the new build before its trial. So no client waits for the files, and a keeper that can't store them costs only the deploy.
- A keeper whose tail grows into a whole log gets them too, since that log is meant to outlast the loser.
- A recovery asks each seat that it hears for a set that it lacks, and then tries what is installed. Before, it only tried the second.
- After a restart, a joiner or a spare fetches the files as after a deploy. It used to end, and name a folder to copy. With a spare as the third seat, an update that only the primary had had then ended both other seats, and no answer left.
- With `serve-alone` the operator has named the risk, and a deploy goes ahead. The gate asks for the files once a second machine is back.

Each giving names the present set before the next, so eight deploys that fail can't push it out of the keeper's newest eight. A fleet's keeper removes none, since its services share the folder.

## What stays a limit

**A large file of the machine's** ([since closed](a-lone-primary-copies-what-it-opens.md))**.** In a pair, `open` waits until the backup has opened its own copy, or the image has a spare one. A lone primary has nobody to ask. Files of up to 8 MiB are nearly always in the commit that clears the answer, and larger ones follow within 40 ms for each MiB.
To copy each inside `open` would stop the server for as long as the tail takes to carry it, in every failover, though the other machines nearly always have the file: that trades P3 for an operator's mistake. And such a file is the machine's (rule 23), so the next `open` would fail there anyway.
The test shows what is lost: the other two serve, with all that clients were told, and reads of that descriptor give `EIO` until the file is installed.

## A machine that doesn't know its files

One that couldn't follow the loader, for lack of `ptrace`, was at first let off: its answers didn't wait, and its status said so. That left the loss open there, so now it starts no guest.
The files could be guessed from `/proc/PID/maps`, but that lacks the loader's cache and the names that it asked for, and a machine without `ptrace` couldn't start from copies anyway. The package's unit always had it.

One that knows them and only can't keep a copy was at first let off too. But a new service could start from a program that no other machine had, so its answers now wait for a twin, or for a keeper that has that set already.

**Test.** `FilesOfALonePrimary` in [test_deploy.py](../tests/system/test_deploy.py). The simulator's wiped disks now lose their builds, nobody copies any, each accepted build must be on two machines, and `build_stays_on_primary` is caught.
