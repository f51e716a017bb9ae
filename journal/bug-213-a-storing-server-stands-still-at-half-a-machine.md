# With storage, a server stands still at half of a machine

**How it shows.** On machines that were said to have 10 MiB left, a server with the default storage took 200 more. Its backup left, and the primary gave no answer in 20 s. The status blamed a frozen guest.

**Cause.** Two changes met. [The allowance](bug-22-freed-memory-was-never-given-back.md) stops a guest until its machine's shadow is freed. The store is written from the shadow, so a primary that stores never frees it.
Without the allowance Linux would kill that primary, and its recovery would fill the machine again.

**Done.** The log and the status name the memory, and the server goes on once some is freed.

**Open.** A lone primary could write its store from the parked guest, and so do without a shadow. Or the server's calls could begin to fail at that point, though that would not stop a touch of what it has mapped. Neither was tried.

**Test.** `test_a_stored_server_that_outgrows_half_of_its_machines_loses_nothing` in [test_freed_memory.py](../tests/system/test_freed_memory.py), of which one part is expected to fail.

Found by: an independent check, made by a model.
