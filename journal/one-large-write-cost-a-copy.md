# One large write cost a copy

**Problem.** On a noisy host, a request that wrote a file of 1 GiB cost a sound backup, in spite of [the rule for load](load-never-costs-a-copy.md). No log was kept.
With two such labs and six busy loops on four cores, 2 of 4 runs failed likewise. A trace of the controller's readings showed five ways, and reading showed a sixth.

| way | what the controller saw | cause |
|---|---|---|
| 1 | 30,000 pages a second, just under the least sound rate | A capture counts its pages all at once, which inflates the best rate. And pages differ: a first touch costs far more than a comparison, most of all in a new virtual machine. |
| 2 | A link that carried nothing for 0.6 s | The backup's copier was behind, and read nothing. The primary knew only of its own work. |
| 3 | The same, by reading | A copier stands still while its disk has no room for a checkpoint. The backup was blamed for either disk. |
| 4 | A detour, while a heartbeat took 21 ms | By reading: clients' replies lay unread while the guest was held, and `DeliveryProbe` allowed only 0.6 s for that. So the backup seemed unheard. |
| 5 | Strain of 355 ms, of the 520 that drop a backup | A wait stops growing while a cut waits for the primary's own guest. But it stayed over the limit, and so went on adding strain. |
| 6 | In periodic mode, a guest that was stuck | The request was held at a cut, as a thread that may have hung. This is a part of [bug 225](bugs/225-a-surge-costs-a-far-slower-backup.md). |

## Telling that a copier is loaded (1 to 3)

| option | verdict |
|---|---|
| A lower sound rate of pages, and the backup reports its pages too | One step can take longer than the whole deadline, and counts nothing until it ends. Not built. |
| Processor time earns time | An idle copier scans a large image for much of the time, and would hide a dead link. Not built. |
| A copier is loaded if it has waited for nothing in 40 ms, and gets a fifth of a core | Chosen. It needs no rate, and takes the place of the special case for captures. |

A copier behind a slow link, or beside a partner that hangs, waits again and again. So those still go in time. A wait for the disk is no rest, since a disk is struck off by a deadline of its own, and then holds nothing up.
Both machines run the same `CopierWatch`, and the backup's answer rides on its acks.

Afterwards 4 of 4 runs on those four cores passed. In one the primary's copier had under a fifth of a core for 0.5 s, which was nearly enough for it to step down. That is a slow machine, and stays so.
One other run failed over when the primary's main loop waited 154 ms for a core, as any pair does.

## A long request in periodic mode (6)

A guest that is held at a cut has no page protected again, so it faults once for each page that it touches. Faults therefore measure progress, and no loop can keep them up for ever.
A guest now counts as stuck only from its last 64 faults. At first that held only at a cut, and a run on crowded cores still failed over, probably in the request's first turn. If a held guest has gone on for the hold limit, it is copied as it is, since other clients are waiting. If it stops before that, it has the usual deadline from then.
The price is that a primary which alone allocates without end is copied after 0.6 s, and then meets its limit on memory.

Calls were considered as a sign too. But a loop can make calls for ever, so they show nothing.

**What has no fix.** Take a request that computes for a time T on pages that it has touched already, and a thread that spins through a fault of the primary's alone. Until T, the two can run the very same instructions,
and no twin runs that could finish first. So any rule treats them alike until T. The spin must be replaced within 2 s, and may not be copied. So a computation of over 2 s is replaced too.
Between `timing.guest_timeout_ms` and that, the operator chooses by that setting. The request's second try is let through, and with a warm spare the failover costs no copy.
