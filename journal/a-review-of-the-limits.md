# A review of the limits

The reviewer is a model that wrote none of this. It only read, at `93f72c00` and `253c2e8f`: it built nothing and ran nothing, so each finding and each fix is untested.

The question was whether each item is a *limit*. It is a bug instead if an ordinary design avoids it at a cost that users would accept, or if it takes only one faulty machine (P8).

| item | verdict | the README | a test of what is promised |
|---|---|---|---|
| Both holders are lost (81) | limit | true | yes |
| One holder goes back, and the other is lost (211) | limit | its "only if" is false | yes |
| Both replicas are reverted with their memory (29) | limit | true | none in `RevertedMachineTest` |
| A lone primary is reverted by a very short time (29) | **bug** | false | only for 3 s |
| A disk and etcd are put back during a claim | limit | true, but hides that one restore does both | yes |
| etcd goes back after `serve-alone` | limit | missing | yes |
| The rest of 82 | limit | omits spoilt files | yes |
| The rest of 154 | limit | true | yes |
| The runtime of 0.2.0 without storage | **bug** | false | none found |
| A writer that a mount has covered | **bug** | missing | none found |
| A large file that only a lone primary had | **bug** | missing | it demands the `EIO` |
| A replay that `CPUID` spoils (346) | **loses data**, but is listed as an outage | | expected to fail |

So "none is known to lose data" is not yet true.

Since then [the reverted primary](a-keeper-knows-its-sender.md) has been fixed, and [what this says of two disks and of `serve-alone`](an-operators-word-is-for-one-state.md) has been done.

## The bugs

**A lone primary that is reverted by a very short time.** A machine finds out only if it is echoed a round that it never sent (`acquaintances.cc:31`). The round rises with an echo, and words go every 20 ms, so about 40 ms can be undone unseen. Answers leave in that time.
The copy's session with the keeper breaks, and it begins another. `Keeper::begin_log` and `continue_log` (`keeper.cc:280` to `320`) then go back to the offered commit or begin anew, within the same epoch, and so drop commits that were cleared.
It needs a machine that stops just after its snapshot and is back before another has taken over, or has no rival. That is very unlikely. But it is one machine, and the keeper has the proof.
*Fix:* within one epoch, a keeper refuses a new session unless the sender knows the last commit that the keeper confirmed, by its digest, since a number can catch up. The sender takes that refusal as having gone back.

**The runtime of 0.2.0 without storage.** The new runtime shows that this can be avoided. `docs/upgrading.md` says in step 1 that storage may be turned off afterwards, and elsewhere to keep it on. An upgraded fleet has no storage and can't deploy, so there it lasts until each service is restarted. The status says `protected`.
*Fix:* refuse to turn storage off while the state has such a runtime. Where it is off, raise `old_runtime` (`loop.cc:336`, by a flag in `old_runtimes.h`). End a fleet's upgrade with `restart --service`, once a test shows that this keeps the files and takes the new runtime. Until then it is a known loss.

**A writer that a mount has covered.** It takes no fault. Writes and `fsync` succeed, the bytes are on one disk where the server never sees them, and nothing tells. A later start of the mount doesn't look either (`cover_notes.cc:105`).
Linux can't redirect the descriptor, but it can show it: a read lease fails with `EAGAIN` on a file that is open for writing, and `/proc` lists the descriptors.
*Fix:* in `CoverNotes::files_left_out` (`cover_notes.cc:115`), after covering, count each file that is open for writing as left out, whatever `since` is. The refusal, the log and the status exist already. A program whose working folder is the covered one needs the same look.

**A large file that only a lone primary had.** No wrong byte is given, and the state has every answer. But one machine that fails in two steps breaks a download that had begun, where Linux keeps an open file readable, and so does a pair.
The journal weighs only copying each file. The loser, which is often alive, could be asked as a backup is, and the pair already accepts the wait when the answer is no (bug 34). The line is not at 8 MiB either: smaller files share a budget of 8 MiB in 2 s.
*Fix:* where `backups_disk::exists()` is false (`Safekeeping`, `disk.cc:31` and `37`), `open` waits for the spare copy, as when a backup lacks the file. Asking the loser first would spare most of those waits. If that stall is judged worse, this is a known issue by choice, and no limit.

**Bug 346.** With the input log, the revival that ends the outage gives up answers that clients had, against P7. The log is off by default.
*Fix:* where `CPUID` can't be trapped, count all code as unread, as is done where the page of times is sealed.

## The limits

**81 and 211** stand: only a third synchronous write would notice. But the README says that an older state serves *only if* one holder goes back and the other can't be asked. Both may go back and both be heard, as after a restore of both replicas' disks.
With the third seat silent, that serves a state of any age, though etcd is well, since `seats.cc:82` asks only that etcd's version be no lower than the oath's. [The simulator has met](a-stricter-simulator.md) two spoilt disks beside a silent third seat.
That is both holders, and so within the design's limit. It could be narrowed cheaply: wait for the third seat if etcd's version is far *above* both oaths.

**Both replicas reverted** stands, since a healthy pair asks nobody. A test should demand that they fall silent at the third seat's next word.

**A disk and etcd put back during a claim** stands. It takes two machines, and the rest see just what they would if the third were dead. To wait for that one would make each power cut depend on it. That is a sound choice, though no impossibility.
By default the keeper shares etcd's machine, so one restore puts both back, and users should be told.

**`serve-alone`** stands: the operator has given up the second holder, and the command's question says so. A revival has the same window. `ReplicaThatAnsweredAloneKeepsItsStateIfTheOthersGoOnWithoutIt` demands what is left.
One part is no limit: if the lone machine has begun the later epoch, the other two follow it, and give up their own answers unasked. The question warns of that, but they could keep their state as it does (rule 26).

**82** stands for a service that has declined storage, by that entry's claim 4. A wild write can also spoil a file unnoticed, with storage too, which only the journal says.

**154** stands: nothing tells damage from an update, and a volume ends it.

## The other known issues

- 1162 resets an innocent client, against P2, but gives no wrong byte and loses nothing that was confirmed.
- The two complaints of P5 are about code that seats have replaced. Run those kinds again, or drop the sentence.
- 107 and 482 speak of a warm spare, and 430 has a lone primary's times, all as they were before keepers. This review didn't check whether they still hold.
- "If both replicas are lost, so is the state" is now too strong: a keeper with a whole log can be revived.
- "Which no such system can avoid" is too strong for limits that are chosen. Say "which are the price of the design".

## Words for the README

> - Each answer is on two machines. If both lose it, it is lost. So is the state if a second machine is destroyed before a whole copy has been made again. The status is not `protected` during that time.
> - A disk can't tell that it has been put back, as from a backup. An older state can serve only if one of an answer's two machines has gone back, and the other has too, or is silent, or has lost its copy. If the third machine has been up and in touch throughout, at most half a second can be lost so.
>   The keeper usually shares etcd's machine, so restoring that machine puts both back. Restore no disk unless the other two machines are up.
> - A virtual machine that is reverted with its memory stops serving when it next hears another seat. If both replicas are reverted together, they answer from the old state until they hear the third.
> - After `abreast serve-alone`, answers are on one machine until a second is back. They are lost if it is destroyed. If etcd is emptied or put back while the other two can't hear that machine, they go on without those answers, and only one of the two histories can be kept. The same holds just after a revival.
> - Without storage the state is only in memory. If both replicas are lost and no keeper has a whole copy, so is the state, and the service refuses to start empty until an operator says so.
> - The server's files are in its own memory, so a wild write can spoil them. Without storage they outlast its crash, but not `SIGKILL` of both copies, or a wild write that crashes Abreast's runtime in both. Nothing then answers until an operator says so.
> - A file outside the volumes is not replicated. The server gets whatever the serving machine has, even a damaged copy, so a takeover can seem to change or remove it. `abreast init` makes volumes of the folders that it sees the server read, and the status names any other in which the server opens a file.

Under "Data can be lost", for each that is not fixed:

> - A primary without a backup that is reverted with its memory by less than about 40 ms doesn't notice, and the answers of that time are lost. Don't revert a running replica.
> - Without storage, a service that still has the runtime of 0.2.0 loses its files if the server crashes. That includes an upgraded fleet. Keep storage on until you have deployed.
> - A program that has a file open when a volume is mounted over it goes on writing to the disk's hidden copy, which the server never sees. Stop such programs before you add the volume.
> - If a primary without a backup opens a large file that only its machine has, and is lost before that has been copied, reads of it give `EIO` until you install it. Put files on every machine before the server uses them, or in a volume.
> - With the input log, on a machine that can't trap `CPUID`, a server whose answers depend on it may need a revival after a power cut, which loses its last answers. Leave the log off for it.
