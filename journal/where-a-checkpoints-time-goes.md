# Where a checkpoint's time goes at the main load

**Problem.** Without storage, the main load's p99 should be at most 1.5 times `solo`'s, which is 0.18 ms. [It is 0.32](the-main-loops-costs.md#senders-follow-the-load), and the median is 0.09.
There are about 55 checkpoints a second, and each takes 0.22 ms from its cut to its confirmation. So over 1% of requests meet one, which is enough to set p99.

**Method.** A build noted the time of each step in a file that both machines shared. The lab had 60,000 requests/s, 5,000 connections and 262,144 cards.
It was one run of 326 checkpoints on crowded cores, so the table has the lower quartile of each step, in µs after the cut. Medians were up to three times as late.

| step | primary | backup |
|---|---|---|
| The guest has parked | 20 | 42 |
| Its writes have been compared with the shadow | 63 | 80 |
| The whole checkpoint has arrived | | 118 |
| It has been installed | | 156 |
| The guest is resumed | 71 | 162 |
| It has finished its next batch | 93 | 190 |
| It has caught up | | 217 |

**What that shows.**

- No answer to a later request leaves until the twin runs again. The longest step, from the primary's capture to its arrival, takes a quarter of that time.
- Each hand-over between the main loop and the image's thread takes 4 to 14 µs. I had expected them to be most of it.
- Threads spin for 200 µs before they sleep, which is about as long as a checkpoint takes. So the parked twin and the senders may fall asleep just before they are needed.

**A wrong guess about the median.** Neither TLS nor the codecs stand out in a profile at this rate. The primary's loop spends 44% of its time in the kernel's writes to the link, and half of that is the lab's network, which runs on the writer's core.

**Built, and not taken.** A parked guest, and a sender whose frames have come steadily, spin four times as long.

## Faster checkpoints would not meet the bar

These are runs of 5 s at `b5e030a4`, on 32 calm EPYC cores: `./run bench main --cards 2097152 --storage none`. The host stole at most 0.08 s.

| | p50, ms | p99, ms | from a cut to its confirmation, ms |
|---|---|---|---|
| as it is, two runs | 0.095, 0.136 | 0.49, 0.35 | 0.32, 0.22 |
| spinning longer, two runs | 0.127, 0.083 | 0.56, 0.38 | 0.25, 0.32 |
| **with no checkpoint at all** (`--hw-share 0`), one run | 0.116 | **0.29** | |
| `solo`, one run | 0.038 | 0.143 | |

**So the guess that this entry began with was wrong.** Without a single checkpoint, p99 is still twice `solo`'s, and the bar is 1.5 times. Spinning longer gains nothing that two runs can show.

What is left is each request's own way. The primary's loop is 91% busy at this rate, against 36% in `solo`, since it writes to the link for nearly every input and every output. So a packet usually finds it in the middle of a write.
A thread for those writes would end that wait, but it needs one more core, and the bar allows none. It was not built.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A checkpoint

All the time, on both machines, [`WriteLog`](../src/io/dirty/write_log.h) hears of the guest's first write to each page, has the guest protect the page again, and hands it on.
Connections and their segments take no faults: the runtime [notes the lines](../src/guest/core/noted.h) that it writes there, and only those are compared.
The primary's [`ImageSender`](../src/protocol/checkpoint/image_sender.h) compares the page with the shadow, and sends the words that changed. The backup's [`ImageReceiver`](../src/protocol/checkpoint/image_receiver.h) puts them in its own shadow,
and its [`Restorer`](../src/protocol/checkpoint/restorer.h) keeps a list of the lines in which its guest differs from the shadow. So when a checkpoint is needed, nearly all of it has been done.
[`ImageThread`](../src/io/dirty/image_thread.h) drives the sender or the receiver.

| if | then |
|---|---|
| the replicas are over 0.1 ms apart | The last few hundred pages wait in [`DeferredPages`](../src/protocol/checkpoint/deferred_pages.h), in case they are written again, and [the words are compressed](deltas-are-deferred-and-compressed.md). |
| the guest has no idle moments in which to protect pages | It protects them [in sweeps](sweeps.md), for which its checkpoints wait. |
| a page was rewritten whole | Its [keyed hash](gmac-for-page-hashes.md) goes first, and the page only if the backup misses it. |
| a delta is too large for one thread to send | It goes over [`ParallelStreams`](../src/io/dirty/parallel_streams.h). |

1. The backup's comparator finds a miscompare. It holds that connection, and the others flow on. `Progress` tells the primary that a checkpoint is needed.
2. `Checkpointer::advance` waits out the spacing, if there have lately been many, and has the sender catch up. Then `Primary::cut` marks a batch as the cut. Both guests park after that batch.
3. In `Primary::on_guest_parked` the sender takes the last few pages, and `ReplicationStream::send_cut` puts the changed offsets and a `Cut` into the stream.
   The primary's guest runs on, and only then are those pages sealed, sent and journalled. `Releaser` keeps aside whatever follows the `Cut`.
4. `Backup::meet_cut` waits for three things: the `Cut`, the pages, and its own guest's park. Then the backup sends `Confirm`, and `Releaser::commit` lets go
   of all that the primary produced before the cut.
5. The restorer copies the listed lines into the backup's guest, which resumes as the primary's twin and runs the batches that have queued.
   Its output is compared with what was kept aside.

In periodic mode the backup's guest never runs, and the backup releases the primary's output at each checkpoint.

[`Installer`](../src/protocol/datapath/installer.h) alone overwrites a twin, and checks its reason: a join, a deploy, or that nothing at that cut speaks against the primary. Two guards judge that. While either is in doubt, output waits until the sign has gone or the backup has taken over, however long the arbiter is away.

| sign at a cut | guard | then |
|---|---|---|
| The primary has more runaway threads than its twin. | [`RunawayGuard`](../src/protocol/guards/runaway_guard.h), on the primary | The guest stays in that batch until they are done. If that takes too long, the primary steps down. If nobody takes over, the guest goes on, but its checkpoint is not installed until they are done. |
| Only the primary has left a client waiting. A thread that waits for ever looks idle, and shows only so. | [`AnswerGuard`](../src/protocol/guards/answer_guard.h), on the backup | The backup holds the checkpoint back, and takes over after 300 ms. |
| The primary has had more [setbacks](../src/guest/core/setbacks.h) than its twin since the last cut. Or it got other files for the same paths, for the first time in five minutes, and dropped a client that its twin answered. | `AnswerGuard` | The backup takes over at once. The primary [doesn't drop that backup](../src/protocol/guards/suspicion.h). |

It is a setback when a read fails, when the server is refused a file that it had before or one in a folder that has lost its mount, and when it closes its last listener. While the twin has lately had more of them than the primary, the pair is not protected.

### Patched stores

With `checkpoint.patch_stores`, which is off by default, the few instructions that fault most note their own writes instead. The server's files stay as they are.

1. [`StorePatcher`](../src/io/dirty/store_patcher.h) counts each core's faults by instruction. If [`rewrite_store`](../src/io/dirty/store_rewriter.h) understands a frequent one, the core is sent a trampoline for it.
2. Between batches, the core [puts a jump](../src/guest/core/code_patches.h) in the place of that one instruction, in its own copy of the code.
3. The trampoline notes the address in a ring, and stores by way of [a second mapping](../src/guest/core/patching.h) that is never write-protected. The sender and the restorer then compare only the noted lines.
   If the ring is full, or the server has protected memory nearby, the store goes by the first mapping, and faults as before.
4. A signal moves a thread out of its trampoline before anything sees it. So nothing of a patch is in the image, and twins need not have the same patches.
5. [`PatchLedger`](../src/io/dirty/patch_ledger.h) finds the patches that cost more than the faults that they save. Such a store next notes each page only once, [which suits a loop](a-loop-notes-each-page-once.md). If that too costs more, the patch is removed.

Code that was generated or loaded after the start is never patched, nor is a locked or string instruction. Stores to static data still fault.
With `checkpoint.verify` too, each store is patched at its first fault, which makes a good trial. A server that reads its own code would see the jumps. [The journal](patching-stores.md) has the figures.

### Before Linux 6.7

There, and with `tracking = "compare"`, the guest unmaps each page in place of protecting it. So every page that it has touched is compared, also one that it has only read, and each cut takes longer to read the page tables. A request that reads hundreds of MiB [is many times slower](bugs/71-comparing-a-large-image-drops-each-backup.md#the-fix-unmapping).
That needs Linux 5.19, the fault log, and no swap. Without the first two, or with a state that still has the runtime of 0.1.0, each checkpoint compares the whole image, and the log says so.

### Missed writes

Another program, such as a debugger, can write to the guest without a fault that `WriteLog` hears of, and leave the page unprotected. Such a write, and the server's later ones to that page, are in the next checkpoint.

1. That program must lock the guest's address space. [`LockWatch`](../src/io/dirty/lock_watch.h) sees that on every processor, by Linux's tracepoint `mmap_lock`. It begins at a replica's first cut, and first tries all three kinds of such a write on a child.
2. If anything but the guest has taken the lock, the next cut waits until it is free, and [`StraySearch`](../src/io/dirty/stray_search.h) reads the guest's page tables. A program that only reads, as `ps` does, costs such a search too.
3. A batched protect reports the pages that it found unprotected.

A search takes about 0.5 ms for each GiB and core, and up to 3 µs for each 2 MiB that is nearly empty, as a thread's stack is. From 5 GiB on, counted for each core, four threads share it.
Without tracefs, or in a container's own process numbers, each cut searches, and `stray_watch` in the status says why. [The journal](a-watch-on-the-address-spaces-lock.md) has what the watch costs other programs.

A write that leaves the page protected, as one to the image's file does, hides none of the server's. The [`Scrubber`](../src/io/dirty/scrubber.h) finds it within about 30 s for each GiB, by comparing the guest's memory with the shadow in the background.
A page that differs at a cut goes into the primary's checkpoint, or is put back on the backup, and raises [an alert](../docs/runbook.md#abreastwritesmissed).
