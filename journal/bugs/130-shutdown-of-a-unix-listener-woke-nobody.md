# `shutdown` of a Unix listener woke no thread in `accept`

**How it showed.** The call gave `ENOTCONN`, and the thread waited for ever. So did a server that joined it.

**Cause.** Only connected Unix sockets could be shut down. Linux lets any be, and remembers it.

**Fix.** So does the guest. A listener then refuses new connections, gives those that it has queued, and after them `EINVAL`, or `EAGAIN` if it doesn't block.

**Cost.** None.

**Test.** `check_shutdown_of_unix_listeners` in [file_checks.cc](../../tests/guest/file_checks.cc), which also runs on Linux itself.

Found by: reading the code.
