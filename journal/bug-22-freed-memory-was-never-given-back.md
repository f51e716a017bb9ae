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

**Still open.** A page that the server touches beyond `memory_mib` can't be refused, as on Linux. The memory's gauge and its alert show that. But each machine holds it twice, so both run out where a single server would have used only half.
And by reading, `abreast` doesn't hear of holes that are made while it has no partner, so it keeps its own tables for the stretches that were in use at a failover. That is the likely reason why a test once found 32 MiB too much after one.

**Cost.** A few system calls for each run of pages that has been freed, and on each core for each empty stretch: six more before Linux 6.14. A spare that joins warm is sent all of a block that was emptied since it was last fed.

**Test.** [test_freed_memory.py](../tests/system/test_freed_memory.py). Its three tests of several cores and of older kernels fail at `627292d`.

Found by: outside testing.
