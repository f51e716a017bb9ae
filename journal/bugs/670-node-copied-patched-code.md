# Bug 670: Node copied patched code, and crashed on both machines

Found by: outside testing.

**How it showed.** With default settings and no fault, a busy Node server that started a `Worker` died of SIGSEGV on both machines, and again after each recovery.

**Cause.** [Patched stores](../patching-stores.md) are relative jumps in the server's own code. V8 copies its built-in code for each worker, and in the copy those jumps lead nowhere.
The copy is in the image, so it reaches the twin and the disks. Any server that reads its code meets the patches: a checksum of it changes too.

| option | |
|---|---|
| Make patched pages execute-only, and lift their patches at the first read. | It would keep the speed, and is the one to build. It needs protection keys, which the test machine lacks, as many virtual ones do. So it could not be tried, and such machines would need patching off anyway. |
| Patch no program that has V8's blob, or that makes memory executable. | It misses a server that only checks its code, or that copies it first. |
| **Patching is off unless the operator turns it on.** | Chosen, since nothing else is certain. |

**Cost.** Each first write to a page faults again. By [the earlier figures](../patching-stores.md#figures), p99 at 150,000 requests a second goes from 0.9 ms back to between 6 and 11, and 250,000 is no longer carried.
`checkpoint.patch_stores = true` brings that back, for a server that is known not to read its code.

**The faults of loads count again.** Commit 6a6ef8fb left out the faults of instructions that only load, and was reviewed with this bug.
It is sound only if no read fault ever leaves a page writable. For a shared mapping that holds because Linux asks to be told of writes wherever userfaultfd protects, which is how its code works today and no promise of its interface.
No miss was seen, but one would lose data in silence, so it is reverted. It only worked with patching on. Its test, the `loading` cases of `patched_stores_test.cc`, stays.

**Test.** [test_own_code.py](../../tests/system/test_own_code.py).
