# Runs that closed the work on the two gates

**The problem.** [The gate of rule 25](the-gate-of-rule-25.md) and the rules against giving a copy up had tests, but no long runs. These were made on three cores of a crowded host, whose load was 70 to 220. Fewer were made than had been planned.

## `./run audit deaths`

Three runs in a row, of 29 deaths each. No byte was released alone, and the only complaint in each was that of 400 ms for a plain kill.

| seed | programs | the kill's stall | longest of any |
|---|---|---|---|
| 953203 | `4a799389` | 587 ms | 1,213 ms |
| 827949 | with the fixes of bugs 178 and 842, and the first of bug 9 | 400.1 ms | 729 ms |
| 205146 | the same, partly beside two other labs | 530 ms | 885 ms |

Those three misses are a cost of [the longer patience](a-hiccup-costs-no-copy.md) or of the crowding. No control tells which.

## The faults that outside testing had shown

Each ran with the default storage and with none. Nothing was lost, wrong or reset. Five runs in a row had been planned, also on calm cores.

| fault | runs | held |
|---|---|---|
| The primary's link falls to 10 Mbit/s beside a spare (bug 600) | 5 | 5 |
| The primary loses 30% of its IP beside a spare (bug 9) | 5 | 4. In one of the other's four trials a client waited for over 2 s. That was at `4a799389`. |
| It takes in 3 Mbit/s beside a spare (bug 107) | 4 | 4 |
| A housekeeping thread (bug 603) | 4 | 4 |
| 2.9 million past connections (bug 601) | 2 | 2 |
| Twins that drift (bug 602) | 2 | 2 |

## Fresh seeds

200,000 had been planned. Two sweeps were cut short, so their counts are least ones.

| code | seeds | failed | what the trace shows |
|---|---|---|---|
| before the hairpins of bug 9 | 34,000 | 54000004067, P3 | [Bug 178](bugs/178-a-thin-link-stalls-three-machines.md): a claim while a link delays messages |
| | | 54000014429, P6 | [Bug 410](bugs/410-a-standby-stops-just-after-its-primary-has-died.md): without storage, a standby that was asked to stop ended 62 ms after its primary had lost power. Rule 20 doesn't cover those two faults. |
| | | 54000026354 | A wrong note, of [the fix of bug 842](bugs/842-a-standby-gives-up-a-stuck-guest.md). It is mended. |
| | | 54000034754, calm | [Bug 475](bugs/475-a-short-pause-on-a-detour-costs-the-backup.md), with clients that lose 8% |
| with them | 20,000 | 55000002561 and 55000006459, P3 | Bug 178 again, in the same way |

None broke rule 20. One of 6,000 runs of the scripts `failed_card` did: 1.2 s after the two sound machines had paired, the backup was dropped for a detour, as in bug 475. That was not traced further.
