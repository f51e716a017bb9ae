# Bug 76: seven things that operators were told were not so

Found by: outside testing.

| How it showed | Cause | Fix |
|---|---|---|
| A backup said "Check NTP", on the primary's own clock. | The skew came from an estimate of the primary's clock, which is low by as long as the first message has lain unread. | Each heartbeat is measured by itself, and only what all those of one second show is logged. |
| etcd's own reason for failing was shown nowhere. | It was dropped on the way to the protocol. | After a second of failures it is logged once, and is among the status's `advice`. A fleet's agent shows it too. |
| AbreastArbiterSilent could not fire before a first write, or after a change of the record. | The silence was 0 while no write vouched for the record. | It then counts from the last write of any record, or from the session's start. |
| A spare beside a healthy pair offered `create --discard-state`. | It knew only whom the record named. | It does so only once nobody has written the record for three touch intervals, and at least 2 s. |
| `limits --reload` ignored a fleet's service's file. | It read only the machine's. | It reads that of the service which the machine runs. |
| A spare with `warm_spare = false` kept its shadow, and the card data in it. | The shadow outlives a guest, for a quick return. | It is freed once the record names two other machines. |
| Adding an example to `init`'s file, as it said to, was refused. | TOML allows a section only once. | The examples say where their keys go. |

**Cost.** A real skew is logged up to 2 s later. A spare without a shadow takes a whole resync, as its setting always promised.

**Tests.** [status_test.cc](../../src/protocol/roles/status_test.cc), `ColdSpare` in [test_warm_spare.py](../../tests/system/test_warm_spare.py),
`test_a_reload_of_limits_reads_the_services_file` in [test_fleet.py](../../tests/system/test_fleet.py), and `test_each_example_fits_what_init_writes_if_it_is_used_as_it_says` in [test_commands.py](../../tests/system/test_commands.py).
