# Bug 954: a redial waits at a full table

Found by: outside testing, of the fix of [bug 215](215-a-forged-syn-can-end-a-connection-after-a-failure.md).

**How it showed.** With the table of connections full, a client that dialled again from the same port after a failover waited 7.15 s, in 2 of 2 runs. Before that fix it waited 1.03 s.

**Cause.** The old connection now ends only once the new handshake is complete, and a full table has no place for that handshake. The SYN was then neither answered nor challenged, until the 5 s after the failure were over.

**Fix.** `receive_syn` challenges the old connection whenever it can open no successor, be it for a full table or a full accept queue. The client answers with a RST, which makes room, and repeats its SYN. The same run then waited 0.06 s.

**Test.** `RedialAtAFullTable` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc), which fails without the fix.
