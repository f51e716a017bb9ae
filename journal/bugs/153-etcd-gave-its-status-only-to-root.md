# Bug 153: etcd gave its status only to root, and a restoration went unnoticed

Found by: outside testing, by reading.

**How it showed.** With authentication on, etcd 3.4.42 to 3.4.45, 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11 are reported to answer `/v3/maintenance/status` only to the root role.
That call told a replica how long Raft's log is, and so that etcd had been restored from a snapshot. The refusal was dropped, and the check was off, in silence.
Behind a proxy that refuses the call, a replica never learnt the log at all.

**Options.**

| | |
|---|---|
| Demand the root role | It would give every machine the right to erase all of etcd. |
| Refuse those versions | They are the ones with etcd's security fixes. |
| Always read `/metrics` | They need no login, and have both numbers. But each reading costs a member some milliseconds, and one runs beside each swap. |
| **Read `/metrics` if the status is refused** | Chosen. The way that has worked is tried first from then on, so a takeover waits for no further round trip. |

The numbers are `etcd_debugging_mvcc_current_revision` and `etcd_server_proposals_committed_total`. The second is 0 from a restart until Raft's state next changes, so a 0 is ignored.
The metrics don't name the cluster, so they count only if the member is on its list.

If etcd gives neither, `abreast create` refuses, and a replica's status has advice.

**Tests.** `NorByOneThatGivesItsStatusOnlyToRoot` and `SaysSoIfItCanReadNothingOfTheLog` in [etcd_test.cc](../../src/io/etcd/etcd_test.cc). They run etcd 3.4.23 behind an HAProxy that refuses the call. None of the versions above was run.
