# Checking the operator's commands

**The problem.** Bugs 640 to 665 were fixed one by one. No run had shown that all of their cases hold together, or that each shipped example takes each chore as the manual says.

## The cases

At `4a799389`, the 25 cases of outside testing for those bugs, and five variants, held three times in a row: 90 runs of 90. Two ran at once, on three crowded cores.

## The examples

Each ran once under load with the default settings, with the fixes of bugs 643, 647, 910 and 956. Two or three labs shared three crowded cores. The load was seven clients, and for the authorizer 500 checked requests a second.
Times are clients' longest wait, in seconds.

| example | SIGHUP | bad deploy | good deploy | restart |
|---|---|---|---|---|
| authorizer | refused: unhandled | 0.1 | 0.1, with no reset | 1.3 |
| Redis | refused: unhandled | 0.2 | 0.3 | 1.6 |
| memcached | given | 0.2 | 0.3 | 2.1 |
| nginx, HTTPS and gateway | refused | 0.2, 0.2 | 0.3, 0.2 | 2.9, 1.5 |
| HAProxy, gateway and by name | given | 0.2, 0.2 | 0.5, 0.3 | 3.1, 2.2 |
| PgBouncer | given | 0.2 | 0.2 | 1.5 |
| Node | refused: unhandled | 0.2 | 0.5 | 2.5 |
| Java, counters and gateway | refused: would end it | 1.6, 2.7 | refused by default; with `--timeout 10`, 4.5 and 4.8 | 10, 10 |

No client had an error from a signal, or from a deploy that was rolled back. Only the authorizer hands its connections over, so the others' deploys asked first, and then closed them. No client hung after a restart.
Each was then saved, restored on new machines, and served on through a kill of the primary. The authorizer's cards were checked against the ledger of the run before the save, with 3,938 answers and none wrong. Redis, memcached and Java's counters had kept a key.

HAProxy takes SIGHUP, but only prints its state, which the manual now says. Its soft stop, SIGUSR1, is refused for closing the listener.

**Not explained.** The JVMs are short of processor time on such cores. The gateway's clients waited for 1.2 s with no chore at all, and its restart was followed by a failover. The counters' clients waited 4.0 s around the reload, which itself took 1.1, and 3.8 s around the save. Neither was traced.

## A second time

With the fixes of bugs 335, 973 and 1090 to 1093 as they were first written, the same 30 cases held three times in a row: 90 runs of 90, three at once.
Redis, memcached, both nginx, both HAProxy, PgBouncer and Node went through the same chores once more, with the same verdicts, four labs at once on three cores. Clients waited for at most 1.0 s for a signal or a deploy, and 3.7 for a restart.

- One of HAProxy's deploys was given up before it changed anything, since the crowded primary kept standing still and was replaced.
- Just after the restore, PgBouncer turned seven new clients away with its own "server login has been failing", and then served. That was not traced.

## What may stay

Bugs 337 and 142 were not measured again. By their entries, an upgrade keeps clients waiting for about 0.3 s, and a sound deploy for 0.4 to 0.8. A build that hangs [now gets less time](bugs/335-a-deploy-stalls-clients-for-too-long.md#why-a-hung-build-cost-over-2-s) under load.

On `62f094dc` 64 runs were made, four at once beside other tests, and 62 held. Twice Redis with a wrong `--databases` was accepted and then kept crashing, with stalls of 2.9 and 3.9 s. By reading, its loading outlasted the 1 s that a trial waits for idleness, which is bug 641's remainder. Alone on those cores that case held three times of three.
