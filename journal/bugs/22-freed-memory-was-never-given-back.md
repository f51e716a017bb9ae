# Memory that the server had freed was never given back

**How it showed.** A server that never held more than 8 MiB made its machines grow without end, in step, so that they would have run out together. It did so in three ways.

**Cause.** 
1. Only a running guest gives pages back. A warm spare, and a backup in periodic mode, were sent each freed page as zeros, and kept it twice.
2. With `tracking = "compare"`, the queue of the guest's holes was read only at a checkpoint. Once it was full, the guest made no more holes.
3. Each 2 MiB of addresses that was ever used keeps three page tables, a block of the shadow's log, and a history of dirty pages: 22 KiB.

**Fix.** The receiver frees each changed page that has become zeros, if its guest doesn't run. The queue is read every 50 ms, however writes are tracked. Once 2 MiB of the image and of the shadow are empty, their page tables are let go of, and the shadow's log keeps only 100 bytes of their block. Histories are forgotten after a second.

Each of a guest's other cores has page tables of its own, so the first lists the stretches that it has let go of, and they follow when they have no thread.
Linux frees an emptied table only from 6.14. Before that, `mremap` with `MREMAP_DONTUNMAP` moves the table to another address, where `munmap` frees it, and the mapping stays as it was. Newer kernels won't move one that userfaultfd watches, so the guest takes the stretch out of that for the moment.
The scavenger's budget at first counted a page that is alone in its table like any other. A server that let go of thousands then stood still for 300 to 800 ms in one call, and failed over. Each table now counts as 32 pages more.
No older kernel was at hand: the tests use a filter that keeps this one from freeing tables, and say that it is 2.6. There a table still stays for a stretch whose pages differ in their protection.

`abreast` doesn't hear of holes that are made while it has no partner, so it kept its own tables for the stretches that had been in use at a failover. The next resync now frees those.
Before Linux 6.14, a replica that starts a new guest still keeps the shadow's tables of the old one: 4 KiB for each such stretch, until `abreast` ends.

A page that the server touches can't be refused, as on Linux. But each machine holds it twice, so Linux would have killed both replicas where a single server had used only half a machine. And a resync could fill the shadow of a lone primary until that was killed.
[`MemoryWatch`](../../src/daemon/loop/memory_watch.h) now finds when the guest and its shadow have most of the memory, and less is left than 64 MiB or a 128th, and twice what the image has grown by in the last 0.4 to 0.8 s. A backup then leaves, as for SIGTERM. A lone primary gives its shadow back, and takes no joiner until there is room for that again.
A primary never drops its backup for this. If only its own machine is full, Linux kills it, and the backup takes over.
On machines that were said to have 1,000 MiB, a server grew to 750 at 100 MiB a second, and neither came to hold more than 847.
The watch covers connections' floors too, since they are in the image. A server that fills a whole machine is killed, as a single one would be: see [bug 82](82-a-servers-own-bug-ends-both-twins.md).
The tests give the machines a false `/proc/meminfo`: no real one was run out of memory.

A burst that began just short of that point still took the reserve before the backup had gone. That takes about 150 ms, since the primary must first show that it can serve.
One try had a primary give its shadow back at once. But a tester saw that a primary on the smaller machine then dropped the backup that had room, so it was undone.
Now whichever replica would be the last makes room without waiting for anybody, once half of the reserve has gone or soon will. A backup [forgoes checkpoints](../../src/protocol/roles/backup.cc) and frees its shadow, but stays in the record and can still take over:
its guest holds all that clients were told. A primary frees its own once it has begun to drop its backup, for whatever reason. So if Linux kills the primary before that, the backup has room, and after it the primary has.
With 66 MiB left on each machine, four threads took 200. Before, both machines were overfull in four runs of four. Now the backup's had 42 MiB or more left in five of five.

**What was then still open.** `abreast` learns of a burst only by looking, every 5 ms. So a burst still fills both machines if it takes the reserve while `abreast` is held up on both, or while the backup installs a large checkpoint, or if it is so fast that it needs only one or two looks' time.
Linux has no way to refuse a touch. It could make each first touch wait for `abreast`, by userfaultfd, but then every new page would cost a round trip, and a held-up `abreast` would look like a hung guest. That has not been tried.
A larger reserve only moves the edge, and leaves more pairs unprotected.

**The allowance.** The root was that the guest could grow without its host's word. Now the host grants, at each look, half of what is left above half of the reserve, since the shadow takes as much again.
Each of the guest's cores compares the image with that on a real timer, and sleeps in the handler while it is over. The timer is set for when the cores could have used the rest at 8 MiB a millisecond each: every 100 ms as a rule, and every millisecond at the edge.
The last allowance, an eighth of the reserve, is given once. Renewing it from the image's present size would let a guest creep through the reserve, by one overshoot at each look. A machine without a shadow sets no limit, so a server that fills a whole machine is killed as on Linux.
A primary that alone is out of memory now stands still, and its backup takes over as from a hung guest, where before Linux killed it.

| option | why not |
|---|---|
| userfaultfd in its mode for missing pages | The guest's descriptor is for user mode only, so a read by the kernel into a new page would fail. Not built. |
| The image on a tmpfs with a size | It needs a mount, and so a further capability. Not built. |
| A timer of processor time, which would let an idle guest sleep | It is armed for the allowance of its last tick, so it would miss one that the host has lowered while the guest was idle. It is also only as fine as the kernel's tick. Not built. |

**With keepers, no machine frees its shadow by itself.** A keeper's commits are made from the primary's. And without storage the backup's is what the keeper's tail leads on from: one that had freed it and was then dropped left answers on the primary alone,
just when Linux was likeliest to kill that. If it took over instead, it filled its shadow again, into memory that was not there. So a backup no longer forgoes checkpoints, and the allowance alone keeps both machines alive.
A primary that has no shadow fills one only if it fits. One that an operator lets serve alone still gives its own up.

The tests also showed that a server which grew was held three times. The way back to the last commit kept the old bytes of each line, and for new memory those are zeros. Such lines now take a bit each.

**Cost.** A pair that is that short of memory is unprotected, and its clients wait while the shadow is freed. If the backup has freed its own and etcd is away, an answer that needs a checkpoint waits for etcd. One more thread reads the machine's figures: each second with 16 GiB left, and up to 200 times as often with less. Ten signals a second on each of the guest's cores. A few system calls for each run of pages that has been freed, and on each core for each empty stretch: six more before Linux 6.14. A spare that joins warm is sent all of a block that was emptied since it was last fed.

**Test.** [test_freed_memory.py](../../tests/system/test_freed_memory.py). Its three tests of several cores and of older kernels fail at `627292d`, and `test_a_server_that_outgrows_both_machines_is_left_all_of_one` and `test_nor_those_that_it_leaves_while_it_has_no_backup` at `2eee30f`. `test_a_backup_whose_memory_runs_out_before_it_can_leave_makes_room_and_takes_over` fails at `73d70db`. That of a burst while `abreast` is held up showed the bug at `9392a07`, and passes with the allowance. An earlier test of a burst never showed anything: its server was at `memory_mib`, and aborted for want of a thread. Also [memory_watch_test.cc](../../src/daemon/loop/memory_watch_test.cc).

Found by: outside testing.
