# Bug 166: a peek for more than 64 KiB never ended

Found by: outside testing.

**How it showed.** `recv` with `MSG_PEEK` and `MSG_WAITALL` waited for ever for more than 64 KiB, whatever `SO_RCVBUF` said. With a timeout it gave `EAGAIN`, where Linux gives the bytes so far.

**Cause.** A connection held no more than its window could name, so the option could only lower that. And the wait had only one way to end with bytes.

**Fix.** The buffer and the window are apart. The buffer holds 128 KiB, as Linux's does at first, or what `SO_RCVBUF` says, up to 8 MiB. It still borrows from its pool. `SO_SNDBUF` had the same fault, and now raises its buffer too.
However a peek's wait ends, by a timeout, a signal or `MSG_DONTWAIT`, it gives what has come. On a Unix socket it doesn't wait for all, as in Linux.

**Cost.** A client whose server has stopped reading can borrow 112 KiB from the pool, where it was 48.

**Test.** `test_peeks_and_large_buffers_are_as_on_linux` in [test_sockets.py](../../tests/system/test_sockets.py), which puts the same calls to bare Linux.
