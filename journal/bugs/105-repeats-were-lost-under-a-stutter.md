# A stuttering primary's repeats were all lost, and a client waited 2 s

**How it showed.** A fresh seed of the simulator failed P3. The primary ran for 9 ms in every 77, which keeps no answer waiting for long enough to make it yield. One client had missed a byte, and never got it.

**Cause.** A backup's lease runs from its ack before last, so it lapses in any pause of the primary's that is over half of `peer_timeout_ms`. The guest's timers fire as the machine wakes, and their repeats reached the backup just ahead of the next lease.
New output waits for a lease, but repeats were dropped. So each of them was lost in the same way, for as long as the stutter lasted.

**Fix.** A backup whose lease has lapsed keeps up to 1,024 repeats, for up to 200 ms, and sends them with the next lease.

**Cost.** None was measured.

**Test.** `RepeatThatOvertakesAHeartbeatAfterAPauseStillLeaves` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: the simulator, at `2c098f5` with seed 210517848766737.
