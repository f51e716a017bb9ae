# Bug 915: a repeated signal was said not to be given

**Found by** outside testing.

**How it showed.** `abreast signal HUP --id 7` succeeded. Given again, when a second SIGHUP would have ended the server, it said "So SIGHUP was not given".

**Cause.** The command rehearsed the signal before it asked whether the server had had that id.

**Fix.** It asks first, by the admin socket's `had-signal`, and then only waits for the checkpoint.

**Test.** `test_one_that_has_been_given_is_not_refused_when_its_id_is_repeated`, in [test_signal.py](../../tests/system/test_signal.py).
