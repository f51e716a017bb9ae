# Bug 335: a deploy stalls clients for too long

Open. No client should wait over 0.5 s for a deploy. At the main load the longest wait was 0.7 to 3.8 s: see [the figures](a-deploy-changes-the-process-and-not-the-image.md#figures).

The deploy itself took 0.3 to 0.8 s of that. While clients wait, the old build stores each of 40,000 sockets, the runtime writes each out and reads each in, and the new build takes each up.
All of that is fresh memory, which the next checkpoint must carry to the backup and both disks. The rest of the wait is the backlog of 60,000 requests a second.

A lab with 120,000 nearly idle connections showed a deploy of 1.9 s, but took 68 s on a crowded machine. So the marked test hands 240,000 connections over with no host at all, which took 0.8 to 1.0 s in three runs. It covers only the guest's share, and `./run bench deploy` the whole.
