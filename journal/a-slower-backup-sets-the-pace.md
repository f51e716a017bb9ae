# A slower backup sets the pace

**Problem.** A surge dropped a sound backup that was slower than its primary ([bug 225](bugs/225-a-surge-costs-a-far-slower-backup.md)). There were four causes. A trace of the controller showed the first, and reading the others.

- A surge excused the backup only while input waited for over 80 ms too. Under a mild surge the backup was 100 to 200 ms behind, input waited for 0 to 13 ms, and the strain added up to a verdict in 3.5 s.
- A backup's usual slowness was capped at 2, and taken to be 1 until it had been measured.
- A surge had to be a tenth more than the usual load. That included what a lone primary had served, and a load that crept up never was one.
- Input was pushed back once the backup was 160 ms behind. A guest that takes four times as long has 640 ms of work by then, which is beyond the hold limit.

**The rule.** A backup is compared only with its own past. It is sound while it gets more done than it kept up with, or three quarters of what it could ever do, and takes about as long beside its twin as it did.
The primary then takes in only as much as that backup works off in 160 ms. [`BackupSpeed`](../src/protocol/flow/backup_speed.h) keeps that past for each machine, so one that was dropped for having slowed doesn't come back as one that was always slow.

| option | verdict |
|---|---|
| Keep a backup as long as it makes progress | A guest that gets a twentieth of its core makes progress too, and clients would wait without limit. Not built. |
| Only lift the cap | The lag still passes the hold limit, and a crawl under a light load soon counts as usual. Not built. |
| Let the backup's work earn time, as the link's does | Output would be held for seconds, and a hang found that much later. Not built. |
| Admit less input, by the backup's measured slowness | Chosen. In a model of both guests the lag stays under 300 ms, at a slowness of 1.1 to 30. The script `long_mild_surge` failed 5 of 60 seeds before, and 0 of 200 after. 1,500 runs with uneven guests, half of them with a primary 2 or 4 times as fast, kept the backup. |

Slowness is measured only while the backup is level and neither guest is idle or saturated. At first it was measured until clients had waited for 120 ms, and the first moments of a hang then raised it by a tenth.
After 10 s of that it may rise only e-fold in a minute, as a link's capacity is forgotten.

**What no rule can tell.** Take a machine that joins in a surge and is twenty times as slow. In one history it always was, and must be kept. In another it fell sick before it joined, as a primary that has just stepped down did, and must go within 2 s.
The new primary reads the same in both, so any rule is wrong in one of them. A machine that has never kept up for half a second therefore gets the primary's own test: it is sick if it takes twice as long as its twin.
That refuses a copy which the pair never had in step, and gives up none that it had. Once the load lets it keep up, it stays through any surge.
Likewise, a machine that is as quick as its twin under a light load, and 1.5 times as slow under a heavy one, reads as one that has slowed.

**Also found.** After a switchover the controller was never told that it had a backup, so it did not slow a guest whose writes outran the link. It is now.

**Tests.** `SlowerBackup` and `BackupSetsThePace` in [controller_test.cc](../src/protocol/flow/controller_test.cc), the script `long_mild_surge`, and the simulator's choice `overload.primarys_speed`.
