# A server's own bug costs no more than on Linux

Bugs 6, 82, 641, 643 and 791 are five ways in which a server dooms itself: a hang, a late crash, a bad build, a bad signal, and a state that every request crashes. Each had grown guards, and each still had a test that was expected to fail.
Outside testing showed that they also cost more here than under systemd. `abreast restart` dropped the store of descriptors (bug 1202: a count of 20 came back as 0). And without storage a crash took the server's files with it.

**The promise now:** after any of the five, `abreast restart` brings back every file, and every memfd and listener in the store, with all that clients were told. Connections and other memory are lost, as on Linux. No guard was added.

## The store, with storage

A restart loads the checkpoint, and that guest streams its files to a new one. It now streams the store too. A deploy leaves a mapped memfd's pages in the image, but here the images are two.

| option | |
|---|---|
| Write the bytes into the new memfd, as a deploy does with what was not mapped. | The new server's mapping is a copy. So 4 GiB of cards would take 8, and count against `guest.files_mib`. |
| Have the host copy the pages between the images. | A second way for pages to pass, and both guests must be parked for it. |
| **Send the mapping's place first, and then write the data there.** | Chosen. It needs no new record, and the memory keeps its address. |

A stored listener listens before its server has started, so a build that can't start would have been saved at once, in the place of the old state. It now counts only once the server has polled it or accepted from it.

## Without storage

| option | |
|---|---|
| Keep the dead guest's process on a spare, and let `Recovery` claim the service from it. | A new kind of evidence for "latest", and the files would be on one machine until an operator came. |
| Report a crash as a hang, and let the guards against hangs choose the twin. | No change to the roles. But a crash of the primary alone would wait for a timeout, where it takes none today. |
| **The guest outlasts its server, and a restart is a deploy.** | Chosen. |

A deploy already has a phase in which the server's threads have stopped and the runtime goes on. A guest in that phase is a replica like any other: it is copied to a joiner, it fails over, and it serves volumes. So the files are protected while the operator sleeps.
And a deploy already keeps the old state until the new one is on both machines, and goes back if the new server fails. A restart only ends the old server without asking, which also does for a hang.

Two rules choose between twins:

- **A primary whose server ends steps down if it has a backup,** as before. The backup may be sound. If its server ends too, it is by then the last copy, or soon will be, and stays.
- **A backup whose server ends stays, and is overwritten.** It has all that was released, and the primary may be about to crash too. Were it to give up its place, as it used to, the two would race to throw away the last copy.

That second rule first lost memory. An ended server has no busy threads, so beside it a sound primary with a spinning thread looked hung, was held at its cut, and was replaced by the ended twin. `RunawayGuard` now takes such a twin for none.
A primary also keeps its guest while it is swapping the record, since the swap may be putting its backup out.

The guest reports only its own server's end, and not one that it has been copied. Otherwise a pair with an ended server would change primaries for ever.

In periodic mode the backup has not run a fatal request. If the survivor has a new backup before the client repeats it, each repeat costs one more failover and nothing else, as it did before. My first test expected an ended server there, and passed only when the repeat won that race.

A restart resets every connection, also those that wait to be accepted and those in the store. At first it passed them on as a deploy does. But a client that dials again with the fatal request would then crash each new server in its trial, and no restart could succeed.

A server that has served nobody still ends its guest, so that a wrong command ends `abreast run` with its reason. So does a fault inside the runtime, or a check of its own that fails: its state can't be trusted then.

With 578 MiB of cards, on four crowded cores for the whole lab, one restart took 0.8 s without storage and one 10.9 s with it, of which the load and the hand-over were about 2 s. The image was no larger afterwards.

## In a fleet, and in `solo` mode

Both were left out at first, since neither could deploy. So their guests ended with the server, and took its files.

A fleet lacked only a release: its services had none of their own, and a restart now makes one from the primary's settings. Joiners follow it as they do a deploy's.
`solo` mode lacked a checkpoint to go back to. It now takes one for the trial alone, and gives up the shadow and the tracking afterwards. To stream the files to a new guest, as from a disk, would need no copy, but a new server that can't start would then take them with it.
The first build only stopped the saver's thread, so a second restart waited for ever for its checkpoint. The test restarts four times.

## An earlier runtime

A guest with the runtime of 0.2.0 or earlier streams no store, and tells the host nothing of its store until its server has ended. So whether a restart would lose anything can't be known, and it is refused without `--drop-store`.
The command asks the primary for its runtime, which spares a running service the outage. The machine that has loaded the state refuses too. That covers a service that is down, a standing order and `guest.restart`, and needs neither a store nor a key where the command runs.

## Why the rest is a limit

The claim: no system that runs an unmodified server can keep *all* of its memory and connections through these five, and go on serving.

1. Call a state *doomed* if the server, run on from it, hangs or ends before it has served what comes next. Each of the five leads to one, with no fault of any machine: by a timer, a lock, a flag or new code.
2. Whether a state is doomed can't be decided by running it for a bounded time. The timer may be longer than any trial, and the fatal request may not have come yet. A thread that waits for ever does just what one does that waits for a client (`test_there_a_primary_that_only_waits_for_another_client_stays`). And answers can't be held for ever. So some answer leaves a doomed state.
3. From then on there are three kinds of state to serve from. One that follows from that state is doomed. An earlier one lacks an answer that a client has, which P1 forbids. One that leaves the cause out is made by running other input, or by editing memory whose meaning only the server knows, and need not agree with the answers that were given.
4. So to go on is to give something up. Only the server knows which of its memory is sound, and it says so by putting that in a file or in the store. Keeping just that is what a restart does.

**The weakest case is bug 6,** where only the primary's twin hangs, so that for a while a sound state exists. But the twins have given the same answers, and by step 2 nothing shows which is sound. When they differ, or one machine leaves, one must be chosen, and the race could as well have struck the other, or the only server of an ordinary Linux. Guards improve the odds, and can't close it.

**Bug 791 could be ended by a rule,** to restart once enough requests have crashed the server. But a sound state and a client with fatal requests give the very same signs, so any client could then have the memory thrown away. The status warns, and the operator decides.

## What still costs more than on Linux

- Without storage, `SIGKILL` of both guests loses the files, as does a wild write that crashes the runtime of both. With storage they come from the disk.
- A wild write can spoil a file's bytes unnoticed, since they are in the server's address space.
- In `solo` mode a restart needs memory for a second copy of the image. Without it the files stay in the guest, and a volume's can be copied from the mount.
- Without storage, a server that needs a peer's answer before it is ready can't be restarted, since no packet leaves during a trial.
- A state keeps its runtime until a deploy, and an earlier one does none of this. Such a state is upgraded only with storage, from which its files come back.
