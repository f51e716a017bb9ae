# Bug 640: a fork after a deploy ended both replicas

**Found by** outside testing.

**How it showed.** A `system()` that had only failed before a deploy made `abreast` exit on both machines after it.

**Cause.** A fork is fatal until the server has accepted or dialled. A new build that has its clients from the store has done neither. And the host exited for any server that could not be protected.

**Fix.** A build that is ready counts as serving. The host exits only in the first epoch of a service that was never deployed, and otherwise treats it as a crash of the guest.

**Test.** `test_a_new_build_that_has_accepted_nobody_may_try_to_run_a_helper`, in [test_deploy.py](../../tests/system/test_deploy.py).
