# How the simulator judges pairs and disks

**The problem.** Rules 20 and 21 and P7 speak of every moment: the faulty machine may be destroyed, or the power fail everywhere, at any time. A run can do either only a few times, and the moments that matter last a millisecond.

## Rules 20 and 21

| option | why, or why not |
|---|---|
| Only destroy the faulty machine, and see whether the service goes on | It tests recovery, but finds a short window only by luck. |
| Only check, at each change of the record, that it names a sound machine with the state | It sees every window, since P1 holds each frame against every named copy. But a copy that never comes to serve would pass. |
| **Both** | Chosen. Half of the runs with single faults destroy the machine, 60% of those at a step of the pair's parting or forming anew. |

Against the old protocol the check failed ten seeds in the first 50. Faults mostly wait until the spare is warm, or the rule would seldom apply: the first fault of a run used to come before any spare had started.

## P7

| option | why, or why not |
|---|---|
| Load each listed disk for each frame | Not tried. It would decrypt a whole log for each of a run's thousands of frames. |
| Believe the store's `saved` | A skipped sync would pass. |
| **Keep the image of each checkpoint beside the files** | Chosen. An image counts as synced only if the step that reported it called the disk's `sync`. One in 50 is also looked for by a real survey of the files, cut to their synced length, and each recovery's image is compared with the one that was kept. |

`sync_skipped` is caught by the second seed. A disk is put back only to a copy from before the position that the arbiter has, since the product says that it can't tell a smaller loss.

## What the first seeds found

| failure | rate | cause |
|---|---|---|
| After a power cut, every older connection hung | 1 in 1,000 with single faults | The store dropped a checkpoint's table of connections while its disk was failing to open, and that disk later counted. |
| A machine threw away the state that it had just recovered | 1 in 2,500 | It took the answer to a routine read for the answer to its claim. |
| A RST never left | 2 in 2,500 | [Bug 176](bugs/176-a-power-cut-loses-a-reset.md). |
| A new primary dropped the spare's link as nonsense | 2 in 3,000 | The spare's summons arrived just after the standby had claimed by itself. |
| After a switchover the new backup refused the image's key | one seed of the gate's; its script, 9 of 40 | A sender had begun a resync while the disk still held the shadow, and before it tracked the guest's writes. Starting that then began its log anew. Now such a sender waits for the disk. |
| A sound primary went alone beside a warm spare | 1 in 3,000 | The faulty machine had restarted and beaten that spare to the place, and the primary then forgot the spare. |

These were the simulator's own mistakes:

- An operator who switched over every 100 ms kept the spare from ever being warm, so a fault that waited for that never came.
- Stalls were limited again too soon after a blackout, while a client's timer was still backed off.
- A run's 20 s of patience had been sized for four faults, and not for blackouts and destroyed machines on top of them.
- A claim that landed after its sender's disk had been wiped was blamed for that disk.

## Planted bugs

A planted bug's search used to go on until 40 runs had failed, from seed 1, with a limit of runs that had been tuned to today's draws. Making three machines the usual number was enough for `later_record_forgotten` to be missed in 30,000 runs.
A search now ends at its first catch, and eight rare bugs have a script that aims at them. That one is now caught by seed 2, and `partition_blamed_on_writes`, which showed in one seed of 5,000, by seed 3.
Guessing a script failed for two of the eight, in five tries. What worked was to search freely for one catch, and write out its script.

## Fresh seeds after the redesign

42,000 fresh seeds at `0284416` and `e6a658a`, 3,000 of them overloads, had 20 failures.

| failures | what |
|---|---|
| 5 | The misread claim, above. |
| 3 | The simulator's mistake: it blamed a machine for stopping in mid-recovery, though its disk had the state. |
| 3 | The same complaint as those eight. [Traced later](tracing-the-last-fresh-seeds.md), they were the misread claim too. |
| 3 | [Bug 177](bugs/177-disks-behind-a-full-network-hold-output.md), by their complaint. One was traced. |
| 1 each | Bugs [175](bugs/175-a-surge-costs-a-slower-backup.md), [178](bugs/178-a-thin-link-stalls-three-machines.md), [179](bugs/179-a-silent-joiner-keeps-the-spare-out.md), [217](bugs/217-a-new-backup-took-back-some-window.md), [218](bugs/218-a-stopped-standby-gives-up-its-guest.md) and [219](bugs/219-a-forgotten-backup-asks-to-be-restarted.md). |
