# Bug 1313: a disk that was put back serves beside one that can't write

**How it shows.** A simulator seed, kept as [a script](../../tests/sim/scripts/put_back_beside_a_full_disk/1.script), which fails with 15 of 300 seeds, and with 12 on `e2a71cfa`. All machines lose power, and the backup's disk comes back 18 commits old. The primary's disk has every answer. It begins to recover, but its disk then refuses writes, so it can't swear its own claim. The backup loads its old state, and the third seat votes for it. **Confirmed answers are lost.** It takes three faults.

**Cause,** by reading. `Table::may_have_more_than` excuses a seat that once showed a later commit as soon as it offers nothing. That is meant for a disk that is lost, whose last commits may never have been cleared. A disk that can be read, but not written, is treated alike.

| option | verdict |
|---|---|
| Wait whenever a readable disk has a later commit | After a power cut one disk nearly always has one. So a power cut and one full disk would need an operator |
| Let a recovering machine raise its floor to what its last commit calls cleared | It would prove the other disk old, but for the last commit or two. Only a primary's commits say what was cleared, so a backup's would need that too, which changes the store's format |

**Open.** Neither was built: the seed came up after the last change for which the model and the whole gate could still be run.
