# Bug 646: a failed restart claimed success

**Found by** outside testing.

**How it showed.** The new server exited at once, the old state came back, and the command said that the server had started anew.

**Cause.** It went by the record's count, which rises before the server starts.

**Fix.** The primary testifies to the restart in its saved history, which goes back with the state. The command needs that, and says when the old server is back.

**Test.** `test_a_build_that_cannot_start_fails_the_command_and_the_old_server_is_back`, in [test_restart.py](../../tests/system/test_restart.py).
