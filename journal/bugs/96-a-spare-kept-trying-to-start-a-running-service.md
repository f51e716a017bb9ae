# Bug 96: a spare kept trying to start a running service

Found by: a tester of this round.

**How it showed.** `create --discard-state` was run on a fleet's machine whose `abreast` was down, and then again on another, which started the service.
Once the first was back, it tried to start the service for 4 s in every 14. Each try ended its warm copies, and it took no place meanwhile.

**Cause.** Only a start removed the permit, and the agent never compared it with the record.

**Fix.** [The agent](../../src/daemon/loop/fleet_agent_loop.cc) heeds a permit only while the record has the permit's lineage and epoch 0. It removes one that the record contradicts.

Outside a fleet the permit stayed for good, and a rollback of etcd to its record started an empty service beside the living one. At first a spare removed it only for a record that listed the permit's as a predecessor, which one that was created after a wipe does not.
It could not go by any other record, since `create` wrote the permit first. Now `create` gives the permit once its record is written, so any other record that is read afterwards voids it.

A machine may also be down until after the rollback, and never see another record. So a spare with a permit reads the notices together with the record, and a notice now says which record its replica found.
If a replica has found the permit's record, and is not of a history which that ended, the permit is void. Where no such replica has reached etcd since the rollback, this is [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).

A tester once saw a pair stay silent after a wipe, and kept no steps. Five orders of a wipe, `create`, losses and restarts were tried in the lab, and one ends so: `create --yes` is run while the survivor is paused, and that wakes before the start.
Its notice voids the permit, as is meant, since it has the state. Both machines are then silent and say why, and `restore-record --revive` on the survivor brought the pair back.

**Cost.** One more read of etcd in each of the agent's steps, while there is a permit. A spare looks for the permit's file ten times a second. A notice has one more field.
A `create` that is killed just after it has written the record must be run again, with `--discard-state`.

**Test.** `test_a_spare_drops_a_permit_to_start_a_service_that_another_has_started` in [test_fleet.py](../../tests/system/test_fleet.py); `MachineThatWasPassedOverDoesNotStartEmptyAfterARollback` and the four after it in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
