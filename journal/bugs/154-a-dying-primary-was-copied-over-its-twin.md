# Bugs 154 and 155: a dying primary was copied over its twin, and a failing twin counted as protection

Found by: outside testing.

**How they showed.** One machine loses a mount from which the server reads a file for each request. The server there drops the client, gives the others a moment, and exits.

- On the primary (154), the close passed for a miscompare. The checkpoint copied the dying server over the twin that had the right answer, and both exited.
- On the backup (155), each checkpoint mended the twin, and the status said `protected`. After one kill the survivor failed its first request, and exited.

**Cause.** A checkpoint takes any difference for chance, and the primary's word for as good as the twin's. Nothing told it that one of the two had been let down by its machine.

**Options.**

| | |
|---|---|
| Prefer the guest that answered to the one that closed | Not built. It misses a server that answers with an error, and one whose twin closes by a race would fail over for no fault. |
| Hold each such checkpoint, to see whether the primary exits | Not built. Output may be held for a second, and servers give their clients half a minute. |
| Take a twin that miscompares on nearly every request for unfit | Not built. So does a sound twin whose answers have a random number. |
| Count each guest's failed calls | Not built. Servers look for missing files all the time, and twins that race look for different ones, so the counts differ for no fault. |
| Send each lookup's outcome over the link, and match them by path | Not built. It is exact, but needs a table on each side and traffic for each `stat`. |
| **Count only what the server has had before, and is now refused** | Chosen. It is rare, so a difference between the twins means something, and one byte at the cut carries it. |

**Fix.** The runtime counts [setbacks](../../src/guest/core/setbacks.h) since the last cut. There are three kinds:

- A path that the server has looked at or opened before, on any machine, is refused now. The image remembers 8,192 of those by their hashes.
- The machine fails a call in a way that no sound one does, such as `EIO`.
- The server closes its last listener. That counts as the worst, and covers an orderly exit whose cause no call shows, such as a damaged file.

At each cut the backup's [`AnswerGuard`](../../src/protocol/guards/answer_guard.h) compares the two counts, so it doesn't matter why the checkpoint was cut, or whether any answer differs.
If the primary has had more, the backup installs nothing, and takes over at once. If the twin has, it is mended, and the obstacle is `backup_fails_server`. A twin's setback asks for a checkpoint, so that this is noticed although no answer differs.
The obstacle lasts for 5 s. After a lost file it lasts until the twin finds that again or the primary loses it too, for at most a minute after the last failure.

A primary that is put out becomes the standby, and a spare may summon a standby if the winner is slow to pair. A dying guest could so have come back, and paired with the spare. So that standby claims only from a winner that is silent.

At first periodic mode was left out, since its twin doesn't run, and so can't show that a file has gone from both machines. The simulator then reset a client there within five seeds. Now that twin counts as having had no setback.

**Cost.** A hash for each component of a path that is looked up on the disk, and 64 KiB of image at most. A file that is removed from the primary first costs a failover, if the server asks for it before it has gone from the backup too. In periodic mode any removed file that it asks for does.
In periodic mode each machine takes over for that at most twice, until five minutes have passed without it. That limit doesn't apply to a server that has stopped listening: to copy that can only end the service.

**It came back.** `test_nor_without_storage` once failed on a busy machine: the client had the sick primary's close. No log was kept, so which of these it was is not known. Crowding alone did not repeat it. Reading found five ways:

| Way | Fix |
|---|---|
| Each remembered path had one place in the table. If a folder shared its file's place, it pushed the file out at every lookup, and the loss never counted. The test's folder has a random name, so that is about 1 run in 4,000. | A path may be in any of 16 places. |
| The checkpoint was installed after 0.8 s. A slow etcd uses that up, and a backup that has lately been held up waits for 0.6 s of it by its own rule. | A setback's hold has no deadline. |
| The primary dropped a backup that was slow to take over. Only the backup's word made it wait, for 0.6 s, and in periodic mode that word never came. | The primary [minds its own setbacks](../../src/protocol/guards/suspicion.h) until a checkpoint is confirmed, and heartbeats' acks carry the backup's word. After that word, or a withdrawal, it drops the backup only for 5 s of silence. |
| Takeovers for missing answers used up the limit of two for setbacks too. | Each has its own count. |
| A file that went between its lookup and its opening counted only at the next lookup, which a dying server never makes. | It counts at once. This one has no test, since nothing can come between those two calls on demand. |

Two guesses were wrong. A cut between the refusal and the close forgets nothing, since that cut is itself held. And the twin's answers about files play no part in the count.

Failures of test_failing_disks.py, with the same workload and assertions:

| | Before | After |
|---|---|---|
| 16 labs at once on 4 cores | 0 of 128 | 0 of 128 |
| etcd stopped for 1.2 s just before the request | 8 of 14 | 0 of 16 |
| A folder whose hash has its file's low bits | 8 of 14 | 0 of 16 |

The price is a pause. If only the primary has lost a file while the backup can't reach etcd, output waits until it can, as it would had the primary died.
A primary with a setback is still kept if its backup is silent for 0.7 s before it has seen the cut, since that is what a dead backup does.

**A review found three more faults.**

| Fault | Fix | Price |
|---|---|---|
| A machine's third takeover for setbacks was taken for futile, and the dying primary was copied. | A running twin that had no setback is proof, so in lockstep there is no limit. | A failover for each file that goes from the primary first. Two machines that each lack a file which the other has keep changing places. |
| The lost mount held a file that the server had never asked for, so nothing counted. | Each machine remembers the device on which the server first met each folder there, for up to 2,048 folders. The first refusal inside one that is now on another device counts. | A deliberate mount on the primary first may cost one failover. |
| In periodic mode a file that both machines had lost paused a healthy pair while etcd was away. | That twin doesn't run, so the sign is doubtful, and its hold has the deadline of 0.8 s again. | In that mode, a takeover that is slower comes too late. |

Matching every lookup by its path would also show a file that only the twin has. It was not built, because that shows only that the disks differ, and not which is right. Each file that is delivered to the backup first would cost a failover, and one that was left there by mistake would be served.

**Wrong contents, and a file that the server never had.** Each guest now sums up, from cut to cut, the machine's paths that the server asked for and the files that it got.
If the paths agree and the files don't, and the primary has closed a connection where its twin answered, that is a setback.

| also considered | why not |
|---|---|
| To pause or fail over for any file that differs | Each file that is delivered to one machine first would stop the service, or move it. |
| The close and the files, without the paths | Twins race between an idle timeout and a request. The one that closes has then opened one file fewer. |

In periodic mode a setback's hold [has no deadline any more](06-a-deadlock-was-copied-over-the-healthy-twin.md#doubt-never-overwrites).

**What no rule here tells.** In each of these the two guests have only given different answers, as sound twins do.

- A file has the wrong contents, or is one that the server has never had, and the server answers with an error of its own, and goes on listening until it exits. If both guests then end, what is on disk is all that is left.
- A backup has lost a file that the server hasn't asked for lately, or its guest exits in the very batch in which it fails. The status says `protected` until the next such request.

## Why the rest stays

**A server that answers with an error.** Take two runs, in each of which a file has the contents X on the primary and Y on the backup, and the twins answer accordingly. In one, X is the new tariff and Y is damage that ends the server a minute later. In the other it is the reverse.
Until that minute is over a rule sees the same in both, unless it understands the server. One answer must leave within 2 s, and by P1 only the state that gave it may serve afterwards. So each rule keeps the dying server in one of the two.
The same goes for a checkpoint that is kept from before the close: it lacks answers that have left, so only an operator may go back to it, which `abreast save` and `restore` allow.

It doesn't help to know that only one machine's file has changed. Let the server have had Y before, and let the primary now have X. In one run X is damage. In the other Y is a certificate that has just expired, over which the server answers with an error and exits, and X is its renewal.
Nor does it help that the server has never had the file, and only the backup has it. In one run that is a tariff which the primary lacks, and in the other a stray order to shut down.

Three rules were tried all the same, with this bug's test server and the default storage. A delivery puts a sound new tariff on one machine, then a request comes, and then the other machine gets it.

| when the files differ | the primary's file is damaged | a delivery to the primary first |
|---|---|---|
| Today's: copy the primary, unless it has dropped a client | The client gets the error. | No failover in 3. Waits of 20 ms at most. |
| Keep both guests and pause if answers differ too, as a reviewer proposed | No answer in the 8 s that the client waited. | No answer, even 7 s after both machines had the file. The guests have read different bytes, so only an operator could end it. |
| Take over if answers differ too | The right answer. | A failover in each of 3, and the client was answered from the old file. By its symmetry it prefers a twin whose file is damaged, too. |
| Count a file that has changed since the server last opened it as a setback | The right answer. | A failover in 2 of 3, with an answer from the old file. The third went unnoticed, since each machine's file had changed. A delivery to the backup first cost `protected`. |

The last is the best bet, and was not kept. It makes an everyday update part the pair, which is bug 7's risk to data, and it undoes a repair that has reached only the primary. A file in a volume has neither trouble.

**A primary with a setback, whose backup is silent.** A backup that has died looks like one that stands still, and a file that an operator has removed everywhere looks like one that is lost. If that primary never went alone, one dead machine would stop a sound service for good, which P3 forbids.
`Setback.ButADeadBackupIsDroppedWithinASecond` is that run. The loss takes two faults at once.

**A backup that has lost a file which the server hasn't asked for lately.** This was tried. The image kept the last 256 paths that the server had opened, and both guests looked for each once a second. The primary forgot one that it lacked, and the backup counted a setback. With the default storage:

| | as it is | with that patrol |
|---|---|---|
| The backup loses the tariff: `protected` ends | not within 4 s | after 0.5 to 0.6 s in 3 of 3, but not in periodic mode, where no twin runs |
| Then the primary is killed | the client is dropped, and nobody serves | the same in 3 of 3 |
| The backup loses a file that the server never needs again | `protected` | not `protected`, with a forced checkpoint about each second |
| So, and a thread hangs on the primary: its client is answered | 3 of 3 | 0 of 3, since those checkpoints copy the hang |

So it saves no state by itself, since to know of the loss doesn't bring the file back. It only warns, and also for each file that was read once and then cleared away from the backup first. The forced checkpoints could be avoided by a sign of its own in place of a setback, but the first three rows would be as they are. It was not kept.

No rule is right in both of these runs. The server has read a file, which then goes from the backup alone, and the primary dies before the next request. In one run the file is a tariff and the disk has failed, so the survivor must be given a kept copy. In the other it is a permit which an operator is revoking, backup first, so Linux's `ENOENT` is the right answer and a kept copy a wrong one.
Until the operator reaches the dead primary, which is never, the machines see the same. A file in a volume has neither trouble.

**What is promised instead.** The twins can know that they read different bytes, but not whose are right. So a file outside the volumes is what the serving machine has, and a takeover may seem to replace or remove it. One server on Linux meets the same when its file is damaged or removed, and loses as much:
nothing that it has answered, unless it ends itself, and then [only what it had neither in a file nor in the store](../a-servers-own-bug-costs-no-more-than-on-linux.md). The three tests that are marked with this bug demand that, that the status has named the folder, and that a volume ends the matter.
The status names a folder once the server has opened a file there while serving. It doesn't name one in which the server has only listed, looked or been refused, nor one of code.

**Tests.** [test_failing_disks.py](../../tests/system/test_failing_disks.py); `Setback` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc); the simulator's ailment "a failed disk", with `sim_catches_dying_primary_copied` and `sim_catches_failing_twin_protects`.
