# Bug 1033: after a renaming, the only advice was to revive

**Found by** outside testing.

**How it showed.** One replica was renamed while the service was stopped. The other waited for the old name, and offered only `--revive`, which resets every connection. No page covered renaming.

**Cause.** The record names disks by their machines, and each must be heard.

**Fix.** If another name answers at the awaited machine's address, the note says to put the old name back. The manual says when a machine may be renamed.
Taking the new name's word for the old one's was rejected: an address may have passed to a new machine while the old one, with a later disk, is only off.

**Test.** `test_a_machine_that_was_renamed_meanwhile_is_asked_to_take_its_name_back`, in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
