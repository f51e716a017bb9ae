# A plugin that named a missing function did not load

**How it showed.** A plugin named a function that it never called, and that wasn't there. With `RTLD_LAZY` it loads on Linux, but in a guest `dlopen`
failed.

**The cause.** Guests were started with `LD_BIND_NOW`, which overrides what the server asks for.

**The fix.** They no longer are. But the loader saves the vector registers while it binds a function, and works out the room for that once. An image
that moved to a machine with wider registers would have overrun it, so the runtime [raises that size](../../src/guest/core/processor.cc) to what any
machine needs.

**The cost.** A function's first call is bound then, as on Linux. The size is found by its place in one of glibc's private structures, and a guest
refuses to start if it isn't there.

**The test.** `lazy_binding` in `tests/guest/library_checks.cc`. No second machine with other registers was at hand, so the larger size was only seen
to be set.

Found by: outside testing.
