# Two seats hold each answer

**The problem.** A replica whose partner was gone answered alone, after a window of about 1.1 s in which it tried to pair with the spare. Outside testing showed that one machine which fails in two steps then loses confirmed answers:
its link dies, it wins the record and answers alone, and then its disk goes. That took 3 of 5 runs beside a warming spare, and 1 of 3 beside a warm one. Bugs 7, 9, 107, 225, 227, 410, 415, 604 and 1150 all had that cause.
[The window](a-pair-outranks-a-lone-replica.md), its overtime, summonses and `JoinWatch` had each narrowed it. None could close it, since a dead link looks the same from both ends.

**The design.** Output leaves only when two of three seats hold it. [architecture.md](../docs/internals/architecture.md#keepers) has the rules. This entry has the choices in `Durability`.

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
