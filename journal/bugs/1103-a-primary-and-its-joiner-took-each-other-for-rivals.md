# Bug 1103: a primary and its joiner took each other for rivals

Found by: outside testing.

**How it showed.** The swap that enrols a joiner landed, the joiner read it, and etcd was wiped before the primary had its answer. Both lived, and nobody served. `abreast restore-record` on each said to run it on the other, and refused `--revive` too. Nothing was lost.

**Cause.** The primary testifies to the last record that it knows to be written, which lacks the joiner. So the command's search for rivals took the joiner for a stranger with a record as late. The replica itself was never asked, though it can restore a swap whose outcome is unknown.

**Fix.** A backup whose record names this very incarnation as its primary, in the same epoch, is its partner. The replica still restores only on that one's promise.

**Test.** `UnansweredEnrolment` in [test_old_states.py](../../tests/system/test_old_states.py).
