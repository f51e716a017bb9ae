# Bug 656: a sealed key barred backups

**Found by** outside testing.

**How it showed.** With `key_credential`, `save` failed in a shell.

**Cause.** systemd names the folder of credentials only to the unit.

**Fix.** A command reads the running unit's. For a stopped unit, the error gives the `systemd-run` line, which has not been tried under a real systemd.

**Test.** `test_a_shell_saves_with_the_key_that_systemd_has_given_the_unit`, in [test_archives.py](../../tests/system/test_archives.py).
