# Bug 673: a volume that the unit hid started empty

Found by: outside testing, with a stand-in for systemd.

**How it showed.** `abreast create` said that a volume in `/home` would start from the disk. It started empty, and Redis denied a saved key.

**Cause.** The command runs outside the unit, and the replica inside, where `ProtectHome` and `PrivateTmp` hide folders. The replica took a hidden folder for a missing one.

**Fix.** The permit names the volumes in which `create` saw files. A replica that sees none in one of those ends with the reason, and leaves the permit unused.
A list of hidden folders would not have covered an operator's own settings for the unit, and to open `/home` would have shown it to the server.

**Test.** `test_one_that_a_sandbox_hides_from_the_replica_does_not_start_empty` in [test_volumes.py](../../tests/system/test_volumes.py).
