# When a recovery takes the service to be down

**The problem.** A recovery waited until nobody wrote the record, which was the only sign of life before there were seats. But a lone primary writes every 100 ms even when no seat backs it.
So one whose link was dead, and which still reached etcd, kept two sound machines waiting for ever. [A reading](a-reading-of-keepers.md) found that, and the script `primary_reaches_only_etcd` showed it within its first seeds.

**The decision.** The service is also down once two seats that hear each other have both lost the primary for 200 ms, and some seat offers a state. The vote is the guard, so a wrong guess costs a load and no data.

| weighed | |
|---|---|
| Drop etcd's silence altogether | A machine that hears no second seat, or has no seat, must still say what it waits for, and an operator's record has no seats. |
| Down whenever the primary is lost, offer or none | My first draft. A spare then stops dialling, though joining that primary may be the only way on. A test of joins showed it. |
| At once, as for a standby | A spare gives up its warm copy to load, so it waits for one more silence. In all that is 640 ms, about what etcd's silence takes. |
