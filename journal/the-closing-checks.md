# The closing checks

All ran on one virtual machine with 32 cores. Each says on which commit.

## The main load

On `d9eda699`, with the machine otherwise idle, the default storage, 40,000 connections and 60,000 requests a second.

| fault, with 4 GiB and a warm spare | longest wait, s | stolen |
|---|---|---|
| The primary is killed | 0.63, 0.70 | 1%, 4% |
| It is paused | **2.63**, 1.29 | 6%, 2% |
| It is cut off | 0.72, 0.63 | 2%, 0% |
| The backup is killed | 0.82 | 1% |

No answer was wrong, and nothing was released alone. The stall of 2.63 s belongs to [bug 604](bugs/604-the-main-load-has-no-slack-for-a-crowded-host.md). No fault had three runs, and the main load was not run with every machine crowded. Nor were the audits `main-deaths`, `power-compacting` and `main-churn`.

**A crash at that load.** The server counts each connection's requests and all of them, and takes 0.3 s to die. Each was run once.

| crashing requests | connections reset | returns | the others' longest wait |
|---|---|---|---|
| one | that one | 2 | 3.7 s |
| three together | those three | 8 | 16.5 s |

Nothing was lost or applied twice: the counts in about 695,000 answers were exactly 1 to their number.

## The cases of crashes, and of one copy

On `d9eda699`, three or four labs at a time on four or five cores, beside other work.

- **Crashes (bugs 610 to 619):** ten cases and five variants held five times each. Eight of the cases also held once with the input log, and seven with `guest.restart`. That is 90 runs of 90.
- **One copy (bugs 600 to 603, 9 and 107):** 35 of 54 runs held. The machine's load average was 100 to 200.

| runs that didn't hold | |
|---|---|
| 5 | A primary with a slow link answered alone beside a warm spare, and the service died with it. That is [bug 1150](bugs/1150-a-late-summons-leaves-a-slow-primary-alone.md). |
| 6 | A stall of over 2 s, with nothing lost (bugs 9 and 107) |
| 8 | They showed nothing, since the crowded pair parted or resynced before the fault. |

## After the last fix

**The whole gate has not run on these files.** It last ran on `2f9cb119`, and failed one check of 1,185, by [bug 1161](bugs/1161-an-overtaken-answer-cost-a-takeover-a-round-trip.md). On `b8cba5e1`, or the same source:

- All 230 unit tests, seeds and planted bugs passed, without the sanitizers. So did 336 system tests, run apart.
- A tester's recorder checked about 740,000 answers through single, overlapping and operator's faults, and none was wrong or lost. Its relay complained once. The lengths show that it had read seven bytes of an eight-byte header, and two runs passed once that was mended.
- Of 100,000 fresh seeds, six failed, and none is traced: 85022773879035, 85022773894482 and 85022773925964 (P3), 85022773891821 (a window taken back), and 85022773887394 and 85022773967917 (P5, an old record).

On `62f094dc`, 173 of the 177 small cases of outside testing held. One lacked `ethtool`, and held once it had that. Two stalled for over 2 s with nothing lost (bugs 9 and 107), and one is [bug 1162](bugs/1162-a-caught-fault-can-pass-for-a-crash.md).
