# Bug 650: a removed build barred the return

The note described here has since been [replaced by a placeholder](911-a-program-that-could-not-load-ended-every-machine.md).

**Found by** outside testing.

**How it showed.** After a power cut every `abreast` exited, since `guest.command` named a build that was gone.

**Cause.** A machine needs some guest before it can learn which release the service runs.

**Fix.** It notes the release that it last loaded in its state folder, and starts that if the file's command can't start.

**Test.** `test_the_build_that_the_files_name_may_have_been_removed`, in [test_deploy.py](../../tests/system/test_deploy.py).
