# A library that looked up the vDSO read this machine's clocks

**How it showed.** It was read in the code, and then shown: `__vdso_clock_gettime`, found by `dlsym`, gave the machine's time, which can go back at a
failover. So did libc's own `time`, when a plugin asked libc for it.

**The cause.** The runtime turned only those pointers into the vDSO that existed as the guest started.

**The fix.** The vDSO's functions are overwritten with jumps to the runtime's, and the vDSO is moved into the image, so that a pointer into it means
the same under another kernel. Its `getrandom` gives `ENOSYS`, which sends callers to the system call. A kernel that seals the vDSO allows neither,
and there only the pointers are turned, as before. Programs in Go stay refused, since none has been tried.

**The cost.** Two more pages in the image.

**The test.** `vdso` in `tests/guest/library_checks.cc`.

Found by: outside testing.
