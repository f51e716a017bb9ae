# A plugin ended both replicas

**How it showed.** `dlopen` of a library that asks for an executable stack crashed both twins. So did hooking a function.

**Cause.** Outside the window, `mprotect` returned 0 and did nothing. glibc unlocks one of its own relocated constants that way, and its store then faulted.

**Fix.** The stack, data and relocated constants are in the image, so they now join the window's list of protections, which a checkpoint carries. Such a plugin loads, and code on the stack runs. Code and plain constants are mapped from their files and are in no checkpoint, so a change to those fails with `EACCES`, by name. An address that is not mapped gives `ENOMEM`.

**Cost.** One or two of the protected ranges for each library.

**Test.** [patching_test.cc](../../tests/guest/patching_test.cc).

Found by: outside testing.
