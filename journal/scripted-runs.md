# Scripted runs, and seeds that repeat

**The problem.** About one `./run test` in 20 failed by a fresh simulator seed, so a run that had passed said little of the next, and a failure could be cleared by trying again.
And the 14 seeds that tests had pinned were about to lose their meaning. Every draw comes from one generator, the protocol's own calls draw from it, and so one more message moves every later fault.

| option | why, or why not |
|---|---|
| One generator for each part | Faults would keep their kinds. But every pinned seed would change at once, and the next new fault or setting would change them again. |
| Write each scenario by hand, in C++ | It needs a second driver beside `Faults`, `Sickness` and `Overload`, and an hour for each failing seed. |
| Record every event | It replays nothing once the protocol sends other messages. |
| **Name the choices, and let a script overrule them** | Chosen. The draw is still made, so a seed with its own script replays exactly: `--twice` now checks that. A script that names only a few choices is a way to aim the search, too. |

A script keeps the scenario and the faults, but not the noise. So it is worth knowing how much of each failure was noise. With 60 seeds each, at `9392a07`:

| script | failures |
|---|---|
| `healed_backup` (bug 149) | 18 |
| `backups_broken_path` (bug 114) | 15 |
| `mute_backup` (bug 67) | 13 |
| `load_on_both_guests` (bug 175) | 9 |
| `failed_card` (bug 9) | 1, its own seed |
| the ten that had been mended | 0 |

The tests run each script with ten seeds. That finds four of the five again with a chance of 80 to 97%, after any change. `failed_card` hangs on a race, and needs `--runs 1000` by hand.

**The gate's seeds** come from a hash of the `.cc` and `.h` files of `src/protocol` and `tests/sim`. Tests and scripts are left out of it, so that adding a failure's script doesn't move the seeds away from that failure.
An edit of a comment does move them. Only fresh seeds beside the gate, and the rule that each failure becomes a script, guard against that.
