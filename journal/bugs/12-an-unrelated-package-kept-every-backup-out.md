# An unrelated package kept every backup out

**How it showed.** After `apt-get install htop` on both machines, and a restart of one, no backup could join: "the two guests' address layouts differ". The primary's next reboot then lost the state.

**Cause.** The loader maps `/etc/ld.so.cache` between the libraries, so their addresses depended on how many pages that file has.

**Fix.** `abreast` follows the loader with `ptrace`, and gives each library its address itself. The cache is mapped far away: left to Linux, it still moved the table that the loader makes for a C++ server's unique symbols. That also ends the dependence on the file system, some of which align large files. `LD_LIBRARY_PATH` would have outranked a program's RUNPATH, and preloading by path loads a library without a SONAME twice.

**Cost.** See [bug 13](13-an-update-of-a-library-kept-every-backup-out.md).

**Test.** `test_a_new_machine_with_more_packages_needs_no_copies`, and the next, which runs Redis, in [test_updates.py](../../tests/system/test_updates.py).

Found by: outside testing.
