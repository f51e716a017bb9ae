# Bug 811: two machines without storage give up the last disk

Found by: a review of the fix of [bug 624](bug-624-a-takeover-struck-the-only-disk.md).

**How it shows.** Only one of three machines has storage, and it fails. The other two pair, and strike its disk. The status then says that storage is off, and a power cut loses the state.

**Cause.** A pair in which neither replica has storage passes for an operator's wish to turn it off.

**Open.** If that pair only waited, it would wait for ever: the machine with the disk comes back as a spare, and the pair has no place for it. If the spare didn't join, storage could not be turned off with `when_alone = "pause"`. The primary must wait and also exchange its backup for that machine, which was not built.

**Test.** `ButNotWhenASpareWithoutStorageReplacesTheMachineThatHadIt` in [disk_roll_test.cc](../src/protocol/membership/disk_roll_test.cc) is expected to fail.
