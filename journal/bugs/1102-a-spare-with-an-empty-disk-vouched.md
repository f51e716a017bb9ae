# Bug 1102: a spare with an empty disk vouched for an old state

Found by: outside testing, of the fix of [bug 960](960-only-a-late-spare-knew-of-a-later-state.md).

**How it showed.** As that bug, but the spare came back in time, with its disk wiped. A client had been told 334, and the next got 234, with no operator.

**Cause.** Any answer of the spare's ended the wait for it.

| which spare's word doesn't count | |
|---|---|
| One that has only read the record since the service went down | Tried first. It is also true of a sound spare that read a record just before etcd went away. In a simulated outage of etcd that ends in a power cut, the service then stayed down in 26 of about 150 runs, with every machine up. |
| One that had no kept record when it started | Not built. Its next start would have one. |
| **One that has neither seen the service run nor been fed since its disk was empty** | Chosen. The kept record says so, and so that outlasts a restart. |

**Fix.** The wait of [bug 1100](1100-etcd-had-forgotten-the-spare-too.md) is not ended by such a newcomer.

**Cost.** A power cut that began with an outage of etcd, and that also empties the warm spare's disk, takes `--revive`, as it does if that machine stays away. The kept record and a testimony each have one more optional field.

**What is left.** A spare whose disk was put back to a copy says just what a sound one does after an outage of etcd. That is way 3 of [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).

**Tests.** `test_nor_does_a_spare_vouch_whose_disk_was_wiped` and `test_but_one_that_has_its_disk_does_after_an_outage_of_etcd`, in [test_late_disks.py](../../tests/system/test_late_disks.py), and `APowerCutInAnOutageOfTheArbiterNeedsNoOperator` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
