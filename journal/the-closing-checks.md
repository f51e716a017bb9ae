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

No answer was wrong, and nothing was released alone. The stall of 2.63 s belongs to [bug 604](bug-604-the-main-load-has-no-slack-for-a-crowded-host.md). No fault had three runs, and the main load was not run with every machine crowded. Nor were the audits `main-deaths`, `power-compacting` and `main-churn`.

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
| 5 | A primary with a slow link answered alone beside a warm spare, and the service died with it. That is [bug 1150](bug-1150-a-late-summons-leaves-a-slow-primary-alone.md). |
| 6 | A stall of over 2 s, with nothing lost (bugs 9 and 107) |
| 8 | They showed nothing, since the crowded pair parted or resynced before the fault. |
