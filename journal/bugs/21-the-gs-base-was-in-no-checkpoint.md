# The GS base was in no checkpoint

**How it showed.** A server that had set its GS base with `wrgsbase`, as code compiled from WebAssembly does, was `protected`, and crashed after one failover.

**Cause.** The base is a register, and the runtime saved it nowhere. So threads also shared one.

**Fix.** It is saved with the other registers whenever a thread is suspended or the guest parks, and a new thread inherits it, as on Linux.

**Cost.** Two `rdgsbase` instructions at each change of thread. Not measured.

**Test.** `GsBase.IsEachThreadsOwnAndOutlivesAFailover` in [patching_test.cc](../../tests/guest/patching_test.cc).

Found by: outside testing.
