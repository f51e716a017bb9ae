# Bug 974: in a fleet, every alert ended an hour into a service's outage

Found by: outside testing, with real scrapes and promtool's clock.

**How it showed.** A fleet's service lost both replicas, and the machines came back to the pool. `AbreastNotServing` fired, and resolved after an hour, though the service was still down. No other alert fired. The same rule fired falsely for an hour after a service was retired.

**Cause.** The rule knew of a service only by the last hour of its replicas' metrics. A fleet's spare has no `service`, and no metric said which services were meant to run.

**Fix.** Each machine gives `abreast_configured` for every service that it has settings for, and the rule goes by that. The last hour now stands in only for a machine that doesn't give it: one that is down, stuck or of an older release.

**Cost.** One series for each machine and file. A service whose file is handed out is alerted for until it is created, as a plain pair is. A service that is retired together with its machines is still alerted for during that hour.

**Tests.** The fleet's case in [alerts_test.yml](../../tests/alerts/alerts_test.yml), and `test_every_machine_of_a_fleet_names_the_services_that_it_has_files_for` in [test_monitoring.py](../../tests/system/test_monitoring.py).
