# Two seats hold each answer

**The problem.** A replica whose partner was gone answered alone, after a window of about 1.1 s in which it tried to pair with the spare. Outside testing showed that one machine which fails in two steps then loses confirmed answers:
its link dies, it wins the record and answers alone, and then its disk goes. That took 3 of 5 runs beside a warming spare, and 1 of 3 beside a warm one. Bugs 7, 9, 107, 225, 227, 410, 415, 604 and 1150 all had that cause.
[The window](a-pair-outranks-a-lone-replica.md), its overtime, summonses and `JoinWatch` had each narrowed it. None could close it, since a dead link looks the same from both ends.

**The design.** Output leaves only when two of three seats hold it. [architecture.md](../docs/internals/failover.md#keepers) has the rules. This entry has the choices in `Durability`.

| choice | taken | not taken, and why |
|---|---|---|
| What opens the gate | The second highest of three numbers: the primary's hold, the backup's and the keeper's. A replica without storage holds by its guest | A list of disks in the record, as before. Each change was a swap that output waited for, and a sole disk needed a write to etcd for each answer. The one formula also replaced the cases for a pair of which only one has storage |
| When a joiner counts | Once the record names it, and it knows that | From its first cut. It releases from then on, but can't claim the service, so without storage the primary's loss would take what it had released. The keeper simply goes on through the join |
| Which commits count | Only those of the record's epoch | Any with a high enough batch. Votes compare epochs first, so the loser's guest would beat a disk whose last commit is of the loser's own epoch |
| When a keeper stands in for a disk | At 100 ms late, with no verdict | At the old verdict of *slow*, after 500 ms more. A wrong guess now costs only a small tail, so there is no reason to wait |
| Who keeps | The third seat, and the loser only once that stands still | Both at once. It doubles the traffic just when a backlog drains |
| With no anchor | A joiner gets a second first | A keeper at once. After a power cut it would be sent the whole image, while the other replica's disk has nearly all of it. But nobody waits if no such machine is heard, or a keeper is whole: the simulator showed that second to break P3 |
| `when_alone = "pause"` | Only a rule of the lease. The keeper works as ever | No keeper. A loser that is asked to stop could then never know that another machine is whole, which was bug 410 |
| An operator's word | Only for the primary or the backup | For a standby too. It can't know what a silent keeper holds |

**Wrong guesses.**

- I first planned one pin, which both replicas would move in step by their heartbeats. It can't be: whichever wins decides where the tail begins, and a switchover turns round who is ahead. A tail that fits any commit in its reach needs no agreement, so each replica pins what it knows.
- I meant no answer to wait for etcd at all. But a cold start must know whom to wait for, or one disk that was put back and a keeper that boots late serve an old state. So a keeper counts only once its seat is marked in the record. A claim marks its voter, so a failover costs no second swap. A keeper that stands in for a late disk costs one.
- The first draft kept what a keeper had confirmed across its being wiped and seated anew. The model showed that the primary's slow disk could then clear a commit that only it had.
- What a keeper had cleared was passed on as a batch, with no epoch. A joiner of the next epoch took it for a commit of its own, and so spread a floor that no disk could meet. The simulator found that.
- A voter doesn't count until it has seen the record that it voted for. So the loser, which is the suspect, was asked to keep first.
- Of two machines that can load the same commit, the first by name did. It lacked the trial of the request that had crashed the server, so the two crashed in turn for ever. The last primary now goes first.

**What it costs.** `src/protocol` has grown by a tenth: seats and tails are more than the window and the canvass were. A build that is deployed without a backup is on one machine only.
Where only one machine has storage, the others at first didn't wait for it, which was [a loss](a-stored-service-stays-stored.md).

**What stayed.** `Parting` guards against stopping a replica whose partner can't reach the clients, which no vote shows. So it is about the stall, and not about data.

**Drift.** After a takeover all of the twins' drift crosses the link before any answer leaves. Its bound of 48 MiB is 0.4 s at 1 Gbit/s, and `DriftBound` lowers it on a link that has been seen to carry less.
It is still not enforced while the twins' threads wait for different things, since that would [copy a hang](bugs/602-a-drifted-twin-stalls-a-takeover.md), and so lose data to save time. Such a pair says that it is not protected at three times the bound.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Keepers

No answer leaves that only one machine holds. [`Durability`](../src/protocol/durable/durability.h) opens the [`OutputGate`](../src/protocol/egress/output_gate.h) through the second highest of these three. No timer has a say. [The journal](two-seats-hold-each-answer.md) has the reasons.

| holder | with storage | without |
|---|---|---|
| the primary | the last commit that its disk has synced | all that its guest has done |
| the backup, once it has said that the record names it | likewise | all that it has agreed to or installed |
| a keeper | the last commit that it has synced | the last in its memory |

A commit is a checkpoint, and counts only in its own epoch. So a healthy pair has no keeper, and without storage no wait.
If the service is stored and a replica is not, each commit must also be whole on some disk: the other replica's, or a keeper's.

1. While there is no backup, or one of the pair's disks is 100 ms late, [`KeeperChoice`](../src/protocol/durable/keeper_choice.h) names a keeper: the third seat, or else the loser. It tries the other once that has stood still for 250 ms, or for as long as a new tail would take.
2. The keeper gets a *tail*: the lines that have changed since the *anchor*, and then each commit. The anchor is the last commit that both replicas had whole, so the tail and the absent machine's disk or shadow make a second copy.
   A pair cuts a checkpoint once 8 MiB have changed since its anchor. If no joiner comes for a second, the tail grows into a whole log. While a seat hears the loser, an image of over 512 MiB [waits until the tail is that long](stalls-beside-a-keeper.md).
3. A new service has no anchor, and nor has one that was loaded from a disk. A keeper would need the whole image, so a joiner gets a second to come first.
4. The keeper stops once the record names a backup, and both disks keep up.

A keeper's commit counts only while [a second seat has the server's program](a-second-seat-has-the-program.md). If none is known to, [`FileCopies`](../src/protocol/deploy/file_copies.h) gives it to the keeper, from which a recovery can fetch it.
Within an epoch, a keeper refuses [a primary that has forgotten its last commit](a-keeper-knows-its-sender.md), which then stands down. If it loses power first, the [`Descent`](../src/protocol/store/descent.h) of its disk's last commit shows the same.

With two seats down, output pauses. `abreast serve-alone` lets the last one answer until a second is back, and only those bytes count in `released_alone_bytes_total`.
With `when_alone = "pause"` a keeper works just the same, but a primary without a backup has no lease.

### The loser

A verdict may be wrong, so the record names the replica that was put out as the *standby*, until there is a backup again. A joiner that has caught up and lost its link stands by too, until a later commit than its first cut is cleared.

| if | the [`Standby`](../src/protocol/roles/standby.h) |
|---|---|
| the primary lives | joins it. A warm spare gets 500 ms to do so first, or 10 s while it is heard and clients are served. The resync goes only into the shadow, so the guest stays whole until the checkpoint has arrived. It takes in only the pages that either shadow has changed since the two last agreed: see [`ShadowLog`](../src/protocol/checkpoint/shadow_log.h) |
| the primary is lost, and no voter has a later commit | claims the service with its guest |
| the primary is lost, and a keeper has a later commit | loads that tail over its anchor, and claims the service |
| its guest is stuck | gives that up if it has storage, or once a keeper is whole |

A primary without a backup counts as lost once it says that it is *stalled*. It then has no lease, and gives its keeper nothing, until the cause has passed or another machine has taken over.

| it is stalled once | unless |
|---|---|
| its guest has been stuck for three timeouts | the guest has the processor |
| etcd has not answered for 1.1 s | |
| its disk is failing, or has hung for 3 s | a machine is joining |
| it has heard neither the gateway nor any client for 1 s | a machine is joining, or no gateway is configured |

With a warm spare, the primary hands over on mere suspicion in two cases: a second backup is as slow as the first; or clients wait while the primary loses pings, or has had a queue of its own for 300 ms. A request to the gateway that such a queue drops counts as a wait.
Neither it nor its successor does so again for a minute.

### Storage

[storage.md](../docs/storage.md) says what storage promises. Comparing goes on as above, and what the comparator releases waits in the [`OutputGate`](../src/protocol/egress/output_gate.h).

1. While output waits, `Primary::next_save` asks for checkpoints. Until a joiner's first cut they go to the primary's own disk and the keeper, by `ImageSender::save`.
2. On each machine the sender or receiver tells the [`Journal`](../src/protocol/store/journal.h) which lines of the shadow have changed, and [`OwnDisk`](../src/protocol/durable/own_disk.h) adds the offsets and the clock. The [`Store`](../src/protocol/store/store.h)'s thread seals, writes and syncs them. A spare's feed goes the same way, with no commits.
   Unless the twins have differed, the backup [keeps the checkpoint aside](bugs/214-checkpoints-for-the-disks-copy-a-hang.md) for its store, and its guest goes on from the cut at once, without an install.
   These checkpoints [overlap](cuts-follow-the-disk.md): one begins each time that the primary's disk usually takes to save one, or each millisecond if that is longer. None waits for the last to be confirmed. Between two of them the guest runs for at least as long as it was paused.
3. The backup says what it has `Saved`, and the primary's `Clearance` says what it and [a keeper](../docs/internals/failover.md#keepers) hold. The gate opens through the last batch that two of them have.
4. A disk that is late is not waited for while a keeper stands in, and may leave checkpoints out. With a warm spare, the machine of a slow or failing disk makes way, at most once in 30 s.

When nobody writes the record, a spare's [`Recovery`](../src/protocol/roles/recovery.h) checks its disk against the record and the other machines. It has the [`Loader`](../src/protocol/store/loader.h) fill its guest, and claims the next epoch.
The machine then carries on as after [a failover](../docs/internals/failover.md#a-failover). If the server had crashed, [`CrashTrial`](../src/protocol/durable/crash_trial.h) first looks for the connection that caused the crash.

With [the input log](../docs/storage.md#the-input-log), the gate has a second way to open.

1. The guest says of each batch whether it would [repeat](../src/guest/core/chance.h), and what it drew from the processor. `Primary::log_batch` passes that on.
2. Each replica's [`InputLog`](../src/protocol/durable/input_log.h) gives its [`InputRing`](../src/protocol/store/input_ring.h) the batch, the draws and the primary's output. A batch that can't be logged leaves a gap, which only a checkpoint closes.
3. The gate opens through the last batch that both rings have synced, if no gap lies between that and the disks' checkpoints.
4. After loading, [`RollForward`](../src/protocol/roles/roll_forward.h) feeds the guest the log, until a [`ThirdTwin`](../src/protocol/durable/third_twin.h) finds that the guest has said all that the log claims.
