# With storage, a server stands still at half of a machine

**How it shows.** On machines that were said to have 10 MiB left, a server with the default storage took 200 more. Its backup left, and the primary gave no answer in 20 s. The status blamed a frozen guest.

**Cause.** Two changes met. [The allowance](22-freed-memory-was-never-given-back.md) stops a guest until its machine's shadow is freed. The store is written from the shadow, so a primary that stores never frees it.
Without the allowance Linux would kill that primary, and its recovery would fill the machine again.

**Done.** The log and the status name the memory, and the server goes on once some is freed.

**Open.** There are two ways, and the first failed.

- **Let the server's calls fail first.** That was tried with `guest.memory_mib` at 256 and at 216, for an image of about 200 MiB on machines of 600. Both times the test's server stood still as before, with no answer in 8 s. It only touches what it has mapped, and a touch can't be refused.
- **Save from the parked guest, without a shadow.** Not built. The journal would take whole pages and read its bases from the live image. But a recovery loads into the shadow too, so that must change with it, or the server would give answers that no machine could bring back. No backup could join either.

**Test.** `test_a_stored_server_that_outgrows_half_of_its_machines_loses_nothing` in [test_freed_memory.py](../../tests/system/test_freed_memory.py), of which one part is expected to fail.

Found by: an independent check, made by a model.
