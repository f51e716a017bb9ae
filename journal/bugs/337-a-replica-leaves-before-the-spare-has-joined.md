# Bug 337: a replica leaves before the spare has joined

Open. No client should wait over 100 ms for an upgrade. Three runs of `./run bench upgrade` at `f120212f`, at the main load and with storage, had no reset, no wrong answer and no byte released alone. They had 0.4 to 1.8 s stolen.

| machine that is upgraded | longest wait of a client, in ms |
|---|---|
| the spare | 44, 42, 45 |
| the backup | 387, 312, 423 |
| the primary | 559, 737, 637 |

A backup that is asked to stop is dropped just as a failed one is. The primary then holds all output until the warm spare has fetched what it lacks and has entered the record. A primary switches over first, and then leaves likewise.
In a lab with 200 connections, one run's logs showed 60 and 68 ms for that.

## Where the time goes

One run at the main load, with 0.9 s stolen, stopped replicas in turn. Its build had timers and switches, and is kept as `a6ebb821`. Each column is one stop, so 50 ms in the longest wait may be chance.
The machines came back with the same release. Times are in ms from when the primary takes its backup's lease back. With no stop, the longest wait was 25.

| | backup, before | backup, now | primary, before | primary, now |
|---|---|---|---|---|
| The record names a standby | 3 | 5 | 8 | 4 |
| The spare has connected, by seven handshakes | 27 | 26 | 41 | 17 |
| The primary has listed what it lacks | 70 | 49 | 67 | 41 |
| The first cut | 76 | 50 | 213 | 43 |
| The spare has installed it | 161 | 91 | 233 | 108 |
| The record names the spare, which has a lease | 180 | 106 | 253 | 128 |
| The record names the disks, and answers leave | 193 | 137 | 275 | 157 |
| **Longest wait of a client** | **463** | **294** | **489** | **327** |

## What was tried

| change | what it gained by itself | taken |
|---|---|---|
| A backup that is asked to stop feeds the spare every 4 ms, and not every 100. A join is sent whole pages for what the feed had yet to send. | The backup's columns. | yes |
| A primary that has switched over stays as the backup until the spare is warm again, for at most 20 s. The switchover had ended the feed, and a replica that was leaving refused another. | With the first change, the primary's columns. The stop takes as much longer as it takes to offer the image by its hashes. | yes |
| Heartbeats every 1 ms to a joiner, and no wait for its disk. | Together, answers left at 109, and the longest wait was 237. But the first answers were then on one disk only, and the bound is missed all the same. | no |

## What is left

The bug stays open. Answers stand still for about 140 ms, and some clients wait twice as long, [as after a deploy](335-a-deploy-stalls-clients-for-too-long.md#a-second-trace).
No step is large any more. Connecting takes about 20 ms, listing the pages 25, the table of 40,000 connections and the pages 40 to 65, and the two swaps with the spare's first sync 45.
So trimming will not reach 100 ms. The spare would have to connect and take the table while the old backup still releases. A primary has only one link, one stream and one image sender, so that is a redesign, and was not begun.

**That wait at first broke rule 20,** in 13 of 50,000 fresh seeds. A backup that is asked for a switchover accepts no feed, so it stayed until the spare no longer counted, and its primary then went alone.
Without a feed it now stays for only half of the time for which a spare counts, and not at all while a full network has stopped the feed. The scripts are in `stop_in_switchover`.
