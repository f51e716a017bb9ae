# Memory that the server had freed was never given back

**How it showed.** A server that never held more than 8 MiB made its machines grow without end, in step, so that they would have run out together. It did so in three ways.

**Cause.** 
1. Only a running guest gives pages back. A warm spare, and a backup in periodic mode, were sent each freed page as zeros, and kept it twice.
2. With `tracking = "compare"`, the queue of the guest's holes was read only at a checkpoint. Once it was full, the guest made no more holes.
3. Each 2 MiB of addresses that was ever used keeps three page tables, a block of the shadow's log, and a history of dirty pages: 22 KiB.

**Fix.** The receiver frees each changed page that has become zeros, if its guest doesn't run. The queue is read every 50 ms, however writes are tracked. Once 2 MiB of the image and of the shadow are empty, their page tables are let go of, and the shadow's log keeps only 100 bytes of their block. Histories are forgotten after a second.

**Still open.** Linux frees such page tables only from 6.14, so before that 12 KiB stay. With `guest.cores` over 1, each other core's table stays too, since only its own process could let go of it. That was found by reading: the marked test has yet to show it. And by reading, a page that the server touches beyond `memory_mib` can't be refused, as on Linux. The memory's gauge and its alert show that.

**Cost.** A few system calls for each run of pages that has been freed. A spare that joins warm is sent all of a block that was emptied since it was last fed.

**Test.** [test_freed_memory.py](../tests/system/test_freed_memory.py).

Found by: outside testing.
