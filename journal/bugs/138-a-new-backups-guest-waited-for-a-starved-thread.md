# Bug 138: a new backup's guest waited for a starved thread's lock

Found by: repeating MariaDB's system test on crowded cores.

**How it showed.** A backup was dropped 0.31 s after it had entered the record, since it "could not keep up". In two runs that happened again and again, and the pair stayed unprotected.

**Cause.** Samples of its guest's kernel stack showed it waiting in `mprotect` for all of that time, as it took on the protections of the image. A populator fills the guest's page tables by `process_vm_readv`, and so holds the lock of the guest's
address space. At nice 19 it could lose its core meanwhile, for a long time. [Bug 101](101-a-takeover-waited-for-threads-of-the-lowest-priority.md)'s fix begins no further piece, but can't hurry those under way.

**Fix.** A joiner's populators run at the usual priority. A primary's, which touch only the shadow, still have the lowest.
With four to five runnable threads for each core, 6 of 36 of MariaDB's joiners were dropped before, and none of 36 afterwards.

**Cost.** While a joiner or a warm spare finds its memory, up to six threads compete with whatever else its machine runs. That was not measured.

**Test.** `test_no_thread_that_locks_its_guests_addresses_has_a_lower_priority_than_the_guest` in [test_joiners.py](../../tests/system/test_joiners.py) checks the rule, and not the drop, which takes a crowded machine. The other test there now lowers the threads' priority itself.

MariaDB's test also failed once at `2c098f5` for another reason, which 1 of 27 starts showed again: the primary was taken to be stuck, at the point where the server opens its log of 96 MiB. That is
[bug 58](58-redis-rewrites-and-three-more-stalls.md). Since such a file is copied in steps, none of 57 starts has failed over.
