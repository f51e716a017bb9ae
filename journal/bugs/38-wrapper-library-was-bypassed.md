# A library's wrapper of `write` was never called

**How it showed.** A server was linked with a library that wraps `write`, as libraries of coroutines and filters do. In a guest the wrapper was never
called, and nothing said so.

**The cause.** The runtime is preloaded ahead of every library, and its short cuts for 21 of libc's functions didn't pass the call on.

**The fix.** As the guest starts, the runtime [looks up the next definition of each](../../src/guest/calls/interposed.h). If that is not libc's, the
short cut jumps to it. The wrapper then reaches libc, whose system call is trapped. A wrapper of `time` reaches the vDSO, which is why this needed
[bug 39c](39c-the-vdso-gave-the-machines-time.md) fixed.

**The cost.** One test of a pointer in each short cut. A call that is wrapped costs a trap, about a microsecond.

**The test.** `wrappers` in `tests/guest/library_checks.cc`, which also runs on bare Linux.

Found by: outside testing.
