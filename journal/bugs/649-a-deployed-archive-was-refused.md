# Bug 649: a deployed archive was refused

**Found by** outside testing.

**How it showed.** `restore` refused an archive on the machines that had written it.

**Cause.** It tried the file's command, and not the archive's release.

**Fix.** It tries the archive's. The older test that an archive of another command is refused now uses another `service.mode`.

**Test.** `test_it_brings_its_command_along_and_is_saved_through_a_link`, in [test_archives.py](../../tests/system/test_archives.py).
