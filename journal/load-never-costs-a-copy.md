# Load never costs a copy

**Problem.** The controller dropped the backup once output had waited for 0.6 s, whatever it waited for. So a sound backup went if the server wrote more than the link carried, if one request wrote 200 MiB ([bug 7](bugs/07-false-alarms-cost-the-backup-again-and-again.md)),
if tracking filled the guest's core, or if a surge met a backup that was 30% slower ([bug 175](bugs/175-a-surge-costs-a-slower-backup.md)). The state then had one copy just when the service was busiest. A disk was struck off likewise, for taking 0.6 s over 200 MiB.

But a link or a machine that has become slower must still go within 2 s, and the wait alone looks the same in both cases.

## Telling load from failure

| option | verdict |
|---|---|
| Keep the backup while anything moves | A link of 2 KB/s moves too, and stalls clients for ever. Not built. |
| Ask whether demand has risen | Demand can't be seen while input is pushed back. Not built. |
| Ask whether the stage that is behind gets less done than it used to | Chosen. A stage that is behind works at its capacity, so its throughput measures that capacity for free. |

Work earns time: each byte that the link delivers, or page that the copier deals with, excuses as long a wait as it would have taken at the least sound rate. That rate is 80% of the usual one, or an eighth of the best.
The best comes from the resync, so an idle pair knows its link too. The deadline runs only from when the earned time is used up. Input is pushed back meanwhile, so the work is finite and no load hides a hang for long.

The earned time is capped by the wait so far. A checkpoint that took 3 s to send may take 3 s to install, while under steady churn a link that fails is found 160 ms later than without it.

For the backup's guest the measure is its twin. The fixed ratio of 1.3 is now 1.5 times the ratio that the two had while they kept up, so a backup that was always up to twice as slow stays.

**What it can't tell.** A link that falls to over an eighth of its best, and still carries the usual load, counts as sound. The server is then slowed if it writes more than that. A backup that becomes up to 1.5 times slower in a surge stays too ([bug 139](bugs/139-a-surge-of-requests-costs-the-backup.md)).

## Slowing the server

A guest runs only while it has a batch, so the primary holds it by issuing none. No change to the guest was needed. One request that writes 200 MiB is not held in the middle: its answer waits for the whole copy either way.

These are single runs on a crowded machine, with the authorizer at `--churn 300 --churn-from local` and 2,000 requests/s.

| option | what happened |
|---|---|
| The guest may be busy for a share of the time, which halves while the image is behind, as in QEMU's auto-converge. Rests of at most 50 ms. | A stall of 9.0 s on 500 Mbit/s. The server makes up for 100 ms of its timer, so a rest of 50 ms held nothing back. |
| The same, and a rest lasts until the image is level | A stall of 11 to 12 s on 1,250 Mbit/s. The first batch of each turn used up the share on the timer's arrears, so about 300 packets were read in each 0.4 s. |
| Turns: the guest runs until it has read the input that waited, for 40 to 160 ms, and is then held until the image is level | Chosen. It has two numbers and no feedback loop. |

## What went wrong

- The rule first had no floor. On the simulator's thin links one message is most of a measurement, and 11 runs in 500 held output too long, where 2 had. Below 1 MB/s and 5,000 pages/s nothing is now excused, and it is 2 again.
- A lone primary went on issuing a tick each 50 ms to a guest that was parked for its disk. The guest then made up for the whole pause, so each save was larger than the last, and no backup could join. A parked guest now gets only 160 ms of batches.
- An idle primary saved once a second, and each save put 300 MiB in a joiner's queue before anything knew that the link was outrun. During a resync it now saves each 25 ms.
- Those saves were batches too, and gave the server's timers as much as the link carried. They now stop while the guest is held. And since saves go ahead of the resync, the guest is held until the resync too has had a turn.

**Tests.** [test_heavy_writing.py](../tests/system/test_heavy_writing.py), `ImageIsBehind` in [controller_test.cc](../src/protocol/flow/controller_test.cc), the simulator's check "rule 22", and the planted bugs `load_taken_for_failure` and `failure_taken_for_load`.
