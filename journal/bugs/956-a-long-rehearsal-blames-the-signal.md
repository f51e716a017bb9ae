# Bug 956: a long rehearsal blames the signal

**Found by** a tester of the fixes.

**How it showed.** A server that exits after 30 s without input had a harmless SIGHUP refused, as one that would end it.

**Cause.** The second fix of bug 643 hurries the server's clock for two minutes, in which no packet comes.

**Fix.** After a rehearsal that came to harm, the guest is rolled back and [rehearsed](../../src/protocol/deploy/rehearsal.h) again without the signal, from the same checkpoint. The signal is blamed unless that control ends as soon and with the same status, or is deaf or drops the client too.
Two commands would have been simpler, but they would start from two checkpoints, and a watchdog's time would differ between them.

**Cost.** Clients wait for up to 0.5 s more after a rehearsal that came to harm. And a server that ends by itself hides an end that the signal would bring later, or in the same hurried step, which is an eighth of the time so far.
A first test had the signal end it after 99 s and the watchdog after 100, and the signal was given. That belongs to what is left of bug 643.

**Tests.** `test_a_harmless_one_is_given_to_a_server_that_would_end_without_input` and the one after it, in [test_signal.py](../../tests/system/test_signal.py).
