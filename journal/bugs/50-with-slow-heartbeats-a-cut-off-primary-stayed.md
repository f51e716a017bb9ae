# With slow heartbeats, a primary that was cut off never yielded

**How it showed.** With `heartbeat_ms` over 100 clients got nothing, and every switchover was refused.

**Cause.** The backup probed the gateway only as a heartbeat came, and an answer counts for 100 ms. So each ack said that it didn't reach the clients.

**Fix.** Both replicas probe by a timer of their own.

**Cost.** Each wakes every 15 ms, however slow its heartbeats.

**Test.** `SlowHeartbeat.PrimaryThatIsCutOffFromClientsYields` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
