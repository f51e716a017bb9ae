# When a recovery takes the service to be down

**The problem.** A recovery waited until nobody wrote the record, which was the only sign of life before there were seats. But a lone primary writes every 100 ms even when no seat backs it.
So one whose link was dead, and which still reached etcd, kept two sound machines waiting for ever. [A reading](a-reading-of-keepers.md) found that, and the script `primary_reaches_only_etcd` showed it within its first seeds.

**The decision.** The service is also down once two seats that hear each other have both lost the primary for 200 ms, etcd has answered since, and some seat offers a state. The vote is the guard, so a wrong guess costs a load and no data.

| weighed | |
|---|---|
| Drop etcd's silence altogether | A machine that hears no second seat, or has no seat, must still say what it waits for, and an operator's record has no seats. |
| Down whenever the primary is lost, offer or none | My first draft. A spare then stops dialling, though joining that primary may be the only way on. A test of joins showed it. |
| At once, as for a standby | A spare gives up its warm copy to load, so it waits for one more silence. In all that is 640 ms, about what etcd's silence takes. |
| Whether or not etcd answers | That draft landed. But a lone primary is stalled while etcd is down for all, and a spare then won a promise that it could not write, and fenced a sound primary. |

## What the operator is told

A spare had one note, which its recovery and each of etcd's answers set in turn, so two sentences filled the log at ten a second. Now the recovery's note hides any other, and the note that no replica is writing hides the rest.
That second note was missing for a record with no backup: a lost primary "waited for its standby" for ever, and a standby that no second seat could vouch for said that all was well.

`restore-record` reported success once any machine was *trying* to recover, even with a replay that never matched. It now waits until it has seen a replica with a lease, and fails if no machine has been at work for 5 s.
