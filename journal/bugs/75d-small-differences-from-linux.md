# `truncate` dropped locks, and a Unix socket kept quiet about a reset

**How it showed.** By comparing calls with Linux's. `truncate` dropped the server's POSIX locks on the file. A Unix socket whose peer had closed with
bytes unread gave no `ECONNRESET`. After `shutdown`, an edge-triggered `epoll` missed some events.

**The cause.** `truncate` opened and closed a descriptor, and a close drops those locks. Unix sockets had no error. `shutdown` woke only those who
waited for what it had changed, where Linux wakes all.

**The fix.** Each now does as Linux does.

**The cost.** None.

**The test.** `truncation` in `tests/guest/lock_checks.cc`, and `unix_resets` and `unix_edges` in `tests/guest/waiting_checks.cc`. All also run on
bare Linux.

Found by: outside testing.
