# A review of five tests

The reviewer wrote none of them. The three commits were read, and not run.

| change | verdict |
|---|---|
| `0a34f896`, a keeper's confinement | **Stricter.** The last check now needs `EPERM`, where any failure had passed. The first, that the read is not refused before the confinement, is what makes that mean something. |
| `5d7e3fbe`, a paused keeper's word lapses before etcd goes back | **As strict.** No assertion has changed. The 0.6 s only outlasts the 0.5 s for which a second seat's backing lets the record be put right, and a late wake-up makes it longer. The primary must have read the keeper's last word within the other 0.1 s. If not, the test fails, and doesn't pass wrongly. |
| `403e7092`, no second path in the test of a dead link network | **As strict.** It demands the same silence, in the only setting that still promises it. `DeadLinkNetwork` has the default, and demands that nothing is released alone. |

A marked script's run ends at the known complaint, so whatever would follow is not judged.

| mark | what it hid |
|---|---|
| 412 | **Nothing that was found.** Two of its six scripts still fail with their ten seeds. With those two checks taken out, 30 seeds of each passed all the others, through the ledger. The pattern for `blame` takes any wrong reason, which is what the bug's line in the known issues says. |
| 1310 | **A second complaint, which was the oracle's mistake.** "The guest's clock has lost 242 ms" came in one seed of eight, each time with another number, so the next change of noise failed the test. The one that was traced lost the time in a recovery from a disk. That is allowed, but the oracle knew a recovery only by a winner that the last record didn't name, and a standby keeps its name. It now goes by the reason too. The outage has been fixed too, so the mark has gone. |
