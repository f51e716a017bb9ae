# Bug 647: a reload deafened nginx

**Found by** outside testing.

**How it showed.** After SIGHUP nginx dropped every new client.

**Cause.** nginx can't reload with `master_process off`, with or without Abreast.

**Fix.** At first the command only refused SIGHUP for a program whose name begins with nginx. The rehearsal of bug 643 couldn't see it, since nginx goes on listening.

The rule behind the name is that a signal must not make the server drop new clients. So a made-up client now connects in the rehearsal, and the signal is refused if the server closes that connection within 0.1 s.
A server with a list of allowed clients closes it too, which the control of bug 956 shows. A machine that joined never saw the server listen, so the runtime names a port as the rehearsal begins.

The name's rule stays. It covers a runtime of 0.1.0, which gets no made-up client, and an nginx that accepts only once a client has sent something.

**Tests.** `test_nginx_is_not_reloaded` and the two after it, in [test_signal.py](../../tests/system/test_signal.py).
