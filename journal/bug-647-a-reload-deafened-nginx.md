# Bug 647: a reload deafened nginx

**Found by** outside testing.

**How it showed.** After SIGHUP nginx dropped every new client.

**Cause.** nginx can't reload with `master_process off`, with or without Abreast.

**Fix.** The command refuses SIGHUP for a program whose name begins with nginx. The rehearsal of bug 643 can't see it, since nginx goes on listening.

The rule behind the name is that a signal must not make the server drop new clients. A design for it, untried: end the rehearsal with a made-up connection, and refuse if the server closes that at once.
But a server with a list of allowed clients closes it too. So it needs a control without the signal, in which a server that dies of the made-up client must be rolled back as well. Until then, nginx under another name is not found out.

**Test.** `test_nginx_is_not_reloaded`, in [test_signal.py](../tests/system/test_signal.py).
