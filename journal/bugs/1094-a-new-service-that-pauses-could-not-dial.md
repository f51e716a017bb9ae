# Bug 1094: a new service that pauses could not dial before it listened

Found by: outside testing.

**How it showed.** With storage and `when_alone = "pause"`, a new server connected to its database, read a byte, and then listened. Its SYN never left, so the service never started, in 3 of 3 runs. `94e9f9b8` has it too. Nothing was lost.

**Cause.** The rest of [bug 976's circle](975-a-server-that-could-not-serve-alone-never-listened.md). A new service takes no backup until it has been saved. It was saved once it listened, or once output waited at the gate. With no backup it has no lease, and with no lease the SYN doesn't get as far as the gate.

**Fix.** The primary already noticed such a dial, to give up a restart's way back. That now also allows the first save.

**Test.** `test_a_new_service_that_may_not_serve_alone_can_dial_before_it_listens`, in [test_restart.py](../../tests/system/test_restart.py). It failed without the fix, and passed 5 of 5 times with it. The tester's script passed in its five variants. The simulated server listens from its start, so the simulator has no check of this.
