# lwIP's functions took the place of a server's own

**How it showed.** A plugin had a `list_push` of its own. Its calls went to lwIP's, and every job that it had confirmed was lost, with no fault. The
other way round, a server that exported a `tcp_write` got the runtime's calls, and died on both machines.

**The cause.** The runtime needed `liblwip.so` and `libsodium.so`, so the loader put their names, some 490 of lwIP's alone, in the one scope that the
server's are in. The runtime replaced parts of lwIP by exporting names too.

**The fix.** Both libraries are linked into the runtime, hidden. Debian has no archive of lwIP, so the build turns the shared library into
assembly (lwIP has since given way to [a TCP of our own](../a-tcp-of-our-own.md)). Loading it apart, by `dlmopen`, would have called the server's `malloc` before libc had started. Symbol versions
would not do either, since a name without a version satisfies any reference.

**The cost.** A fix in Debian's lwIP or libsodium reaches a guest only when Abreast is built again. The build needs Python.

**The test.** `Libraries.TheRuntimeBringsNoNamesButLibcsIntoTheProcess` and `WithPlugins.*/namesakes`, in `tests/guest/libraries_test.cc`.

Found by: outside testing.
