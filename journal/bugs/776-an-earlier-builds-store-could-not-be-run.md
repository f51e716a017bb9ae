# Bug 776: an earlier build's store could not be run

Found by: a check of the operator's tools.

**How it showed.** After an upgrade from `94e9f9b8`, its store, input log and archives could be read, but the service stayed down: its runtime was of another release.

**Cause.** A runtime is part of the state. Wider SACK blocks had made its `OutPacket` 8 bytes longer, against [the rules for formats](../../docs/internals/compatibility.md), and the host listed only its own interface.

**Fix.** The host lists that interface too, and widens those records as it reads them. The link's version had risen as well, so the two builds still can't pair, and the service is stopped for the upgrade.

**Test.** [old_runtimes_test.cc](../../src/io/launch/old_runtimes/old_runtimes_test.cc), and [samples](../../src/protocol/store/samples) of an input log and an archive that the earlier build wrote. [previous_release.py](../../tests/system/previous_release.py) runs the real programs, and needs a build of that commit.
