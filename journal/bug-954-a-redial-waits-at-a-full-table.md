# Bug 954: a redial waits at a full table

Found by: outside testing, of the fix of [bug 215](bug-215-a-forged-syn-can-end-a-connection-after-a-failure.md).

**How it showed.** With the table of connections full, a client that dialled again from the same port after a failover waited 7.15 s, in 2 of 2 runs. Before that fix it waited 1.03 s.

**Cause, by reading.** The old connection now ends only once the new handshake is complete, and a full table has no place for that handshake.

**Not fixed.** `receive_syn` should send a challenge ACK when it can open no successor, which has not been tried. The fix of bug 215 is kept, since that bug let a stranger end a connection. There is no test.
