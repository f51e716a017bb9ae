# Bug 96: a spare kept trying to start a running service

Found by: a tester of this round.

**How it showed.** `create --discard-state` was run on a fleet's machine whose `abreast` was down, and then again on another, which started the service.
Once the first was back, it tried to start the service for 4 s in every 14. Each try ended its warm copies, and it took no place meanwhile.

**Cause.** Only a start removed the permit, and the agent never compared it with the record.

**Fix.** [The agent](../src/daemon/loop/fleet_agent_loop.cc) heeds a permit only while the record has the permit's lineage and epoch 0. It removes one that the record has contradicted for 10 s.
It can't do so at once, since `create` writes the permit before the record.

Outside a fleet the permit stayed for good, and a rollback of etcd to its record started an empty service beside the living one. A spare now removes its permit when it sees a record that has replaced the permit's. If etcd was wiped between the two commands, no record says that, and the permit still stays. That part is **open**, and no fix has been tried: a spare could drop its permit once it sees another history being written. `NorDoesItIfTheArbiterWasWipedBetweenTheTwoRecords` shows it, and is expected to fail.

**Cost.** One more read of etcd in each of the agent's steps, while there is a permit.

**Test.** `test_a_spare_drops_a_permit_to_start_a_service_that_another_has_started` in [test_fleet.py](../tests/system/test_fleet.py); `MachineThatWasPassedOverDoesNotStartEmptyAfterARollback` in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc).
