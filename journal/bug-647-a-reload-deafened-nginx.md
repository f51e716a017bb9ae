# Bug 647: a reload deafened nginx

**Found by** outside testing.

**How it showed.** After SIGHUP nginx dropped every new client.

**Cause.** nginx can't reload with `master_process off`, with or without Abreast.

**Fix.** The command refuses SIGHUP for a program whose name begins with nginx. The rehearsal of bug 643 can't see it, since nginx goes on listening.

**Test.** `test_nginx_is_not_reloaded`, in [test_signal.py](../tests/system/test_signal.py).
