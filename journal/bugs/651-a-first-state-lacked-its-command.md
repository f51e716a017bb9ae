# Bug 651: a first state lacked its command

**Found by** outside testing.

**How it showed.** With a new `guest.environment` in the files, no machine could run what it had stored.

**Cause.** Only a deploy put the command, environment and cores into the state.

**Fix.** The first release has them too, and recovery and joiners take it up like any other. A state that was stored without them, and a fleet's, still uses the files.

**Test.** `test_a_service_that_was_never_deployed_keeps_its_environment`, in [test_deploy.py](../../tests/system/test_deploy.py).
