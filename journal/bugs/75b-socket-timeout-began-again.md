# A socket's timeout began again with each byte

**How it showed.** A server allowed a second for a request, with `SO_RCVTIMEO` and `MSG_WAITALL`. A client that dripped its bytes kept the thread for
8 s. `SO_SNDTIMEO` had the same loop.

**The cause.** Each wait within a call worked out a deadline of its own.

**The fix.** The first wait sets the deadline for the whole call. A write to a Unix socket is the exception: there Linux too begins again whenever it gets further.

**The cost.** None.

**The test.** `SocketTimeout.BoundsAWholeCallThoughThePeerKeepsItGoing`.

Found by: outside testing.
