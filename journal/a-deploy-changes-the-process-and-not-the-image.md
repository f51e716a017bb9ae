# A deploy changes the process, and not the image

## The problem

A new build, library or number of cores took a fresh start, which reset every connection. A deploy has to replace the server within 500 ms at the main load, and be able to go back until the new build is accepted.
The authorizer's cards are 4 GiB, and exist eight times: in three images, three shadows and on the replicas' disks, besides the spare's. One copy at 10 GB/s takes 400 ms, so none of them may be copied, hashed or compared.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not |
|---|---|
| Start a new guest on a new image, as `abreast restart` does, and let the backup join it | It copies 4 GiB, resyncs them and writes a new base. The primary is alone meanwhile. |
| Try the new build on a private mapping of the old image | A guest's cores are processes, and would not share private pages. |
| Deploy on both twins in lockstep | The backup's guest is the copy to fall back on if the primary dies. It would have ended too, and each machine would need its own rollback. |
| **Keep the memfd, and exchange the process that maps it** | |

## The design

A parked guest keeps nothing outside its image, and already survives having that overwritten. So a process is only a vessel for images of one release.

- Each replica starts the new build ahead of time, on a memfd of its own. At its first park that process maps the live image instead, and touches none of it. Its pages are write-protected then, too. All of this is outside the stall.
- The primary takes a checkpoint, and freezes its shadow. That shadow is the rollback, for free: only the pages written since have to be copied back.
- The primary alone ends the old build and starts the new one, with batches that bring only the time. To the rest of the protocol the guest is merely parked for long, so no rule about lag or held output needed an exception.
- If that passes, the new build is an ordinary change of the image. The next checkpoint carries it to the backup, the disks and the spare, by the usual code. The gate that holds output for the disks is what makes acceptance final.
- The checkpoint's `Cut` names its release, and the backup exchanges its process as part of the install.
- The release is in the fingerprint, which joiners and disks already have. So the record in etcd doesn't change, and no state can be paired with the wrong command.

The window now starts at a multiple of 16 GiB in the image, so that stored memory has the same place whatever the size of a build's static data.

## Wrong guesses

- The first version mapped the live image before it sent `Parked`. That calls `memcpy` through a table which is in the image. Deploys of the same program passed, and any other program crashed.
- The simulator's first 300 runs passed with 1,205 rollbacks and no accepted deploy, since its guest never reported its phase. The counts showed it. The planted bug `old_build_runs_new_image` is caught only if some deploy passes.
- A primary whose old guest did not park within 400 ms gave that guest up. The simulator showed that it may be the only state. The primary now waits, and tells its backup that the guest is stuck.
- A spare whose source died while it fetched the release waited a second before it asked again, and the primary went alone meanwhile. It now asks again in each new epoch.

## What a second reader found

- **Bug 295.** A descriptor that the store had refused, such as a pipe with queued jobs, was lost without a question. Refusals are now counted, and need a confirmation.
- **Bug 296.** A new build that opened any port was taken to ignore the store, and a confirmed deploy then ran it without the store. So a metrics port wiped a ledger. That guess now only leads to a question, and nothing but `--drop-store` withholds the store.
- **Bug 297.** `abreast signal` on a lone primary returned before the disk had the signal. An operator's order now counts as output that waits for the disks.
- **Bug 298.** No frame was read during a trial, so by reading, ARP would go unanswered. A trial did not reproduce that. Frames are now read, and clients' segments wait in the input queue.

## Figures

`./run bench deploy`, three runs, with 0.33 to 0.38 s stolen in each. No run had a reset, a wrong answer or a byte released alone. Times are in ms.

| deploy | until accepted or rolled back | longest wait of a client |
|---|---|---|
| The same authorizer | 782, 458, 401 | 3,841, 1,176, 950 |
| Other addresses, libc, runtime and cores | 417, 299, 316 | 953, 860, 714 |
| A build that exits | 450, 370, 377 | 1,127, 912, 1,052 |
| A build that hangs | 1,824, 1,748, 1,730 | 4,651, 3,500, 3,225 |
| For comparison, the kill that followed | | 1,319, 879, 893 |

**So the bound of 500 ms is missed.** These runs allowed a build 1.5 s, which left a rollback too close to 2 s, so the default is now 1 s. With 200 connections a deploy takes 24 ms.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A deploy

The image stays where it is, and [only the process that maps it changes](a-deploy-changes-the-process-and-not-the-image.md). The steps are in `primary_deploy.cc` and `backup_deploy.cc`, and [`Guests`](../src/daemon/loop/guests.h) does the work.

1. The primary starts the new build, which maps the live image and parks before `main()`. On its `ReleaseOffer` the backup does likewise, and [fetches](../src/daemon/loop/file_courier.h) the files that it lacks. It then passes the offer on to the spare that it feeds, and answers once that is ready too.
2. The primary cuts a checkpoint, takes no more input, and freezes its shadow. So the backup, the spare and the disks stay at that checkpoint.
3. [`BuildTrial`](../src/protocol/deploy/build_trial.h) ends the old server, whose runtime [writes out](../docs/internals/handover-format.md) its sockets and files. [`TrialImage`](../src/io/dirty/trial_image.h) clears all but the stored memory, and the new build runs until it is ready and has outlived some waiting requests.
   If anything fails, the pages that were written are copied back from the shadow, and the old process resumes.
4. Otherwise the shadow thaws, and an ordinary checkpoint follows, with the trial's output. Its `Cut` names the release, so the backup takes up its new process as it installs.
5. The release is part of the guest's fingerprint. A spare, a joiner or a machine that loads its disk finds the release there, and [`ReleaseFollower`](../src/protocol/deploy/deploy.h) starts a guest of it. A warm copy stays warm.

A signal's [`Rehearsal`](../src/protocol/deploy/rehearsal.h) is such a trial with no new build, and is always rolled back.

### systemd's protocol

The runtime is the server's service manager, as `sd_notify(3)` and `sd_listen_fds(3)` describe. It sets `NOTIFY_SOCKET` and `FDSTORE`, obeys `READY=1`, `FDSTORE=1`, `FDNAME`, `FDPOLL=0` and `FDSTOREREMOVE=1`, and ignores other messages.
The store takes TCP sockets and memfds. The status names any other descriptor as refused. A build that takes over from another gets all the stored descriptors in `LISTEN_FDS`, ordered by name.
In a deploy, a memfd's pages pass on without a copy if the server ends with them still mapped, shared and writable.
[`abreast restart`](../docs/storage.md#starting-the-server-anew) passes on the store too. So a server that puts its state there as it starts, as [the authorizer](../docs/testing/protocol.md) does, loses only its connections to a crash or a hang.

## The rules in 0.3.0

The command also asks if systemd's store has refused a descriptor, or if the new build opens a port of its own, since that build may be ignoring the store.

The default is 1 s, and falls to as little as 0.5 if so many clients are waiting that the two could come to over 2 s. That takes about 7,000 connections with a request, or fewer with a low `service.max_frames_per_s`.
A build is ready when it sends `READY=1` or begins to listen. It must then outlive up to 64 requests that are waiting on open connections, and gets a quarter of `--timeout`, at most 1 s, to finish any loading. No packet leaves meanwhile, so **a server that can't end, or start, without an answer from a peer runs out of time**, and is rolled back. Turn such draining off.

A deploy needs a second machine to take the new build: a backup that is in step, or else the keeper. With neither, it needs `abreast serve-alone`. The server's own files stay where they are, and so do up to 64 large mappings of them that are shared and writable. One that the new build leaves alone shows as its memory, and is copied to its file, while clients wait, only if the server would otherwise be refused memory. Any other mapping that the new build makes is a copy, and clients wait for those that it makes before it is ready. A fleet's services can't be deployed.

| if | then |
|---|---|
| The new build is missing, exits or is not ready in time, or the old one doesn't end | It is rolled back. |
| The backup or its spare cannot load the new build, or a lone primary's keeper cannot store it | It is refused before any client waits. Mend that machine, or stop it. |
| The backup fails | It is rolled back, unless the new build was ready already. |
| The primary fails, the old build crashes as it ends, or all lose power | The service recovers as usual, with nothing lost, and has either build. See `release` in `abreast status --json`. |
