# Bug 679: SIGHUP ended the mount, and the status said nothing

Found by: outside testing.

**How it showed.** After SIGHUP the volume gave `ENOTCONN`. systemd counts that signal as a clean end, so it would not have started the mount again.

**Cause.** Only `abreast run` ignored stray signals. And a mount stays in the kernel's table after its process has ended.

**Fix.** The mount ignores them too, and its unit restarts it after a SIGTERM that systemd didn't send. It holds a lock for each mount that it serves, and the status has advice if that lock is gone.
To try the path instead would have made the status wait for the service.

**Test.** `test_and_of_one_whose_mount_has_ended_which_no_stray_signal_does` in [test_mount.py](../../tests/system/test_mount.py).
