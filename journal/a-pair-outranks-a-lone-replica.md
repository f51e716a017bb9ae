# The survivor pairs before it answers, and the loser keeps its guest

## The problem

At `9392a07` one swap both put the partner out and allowed output alone, and the loser then threw its guest away. So each wrong verdict left the only state on the sick machine.

| bug | what happened |
|---|---|
| 150 | A primary on a crowded host dropped its sound backup, and kept the only copy for 15 s beside two healthy machines. |
| 151 | With `when_alone = "pause"` nothing had left without the dropped backup, and it discarded its state all the same. |
| 152 | A backup that had lately paused, and whose link port then failed, won the race against its sound primary: 8 times of 8. |
| 7 | A primary whose link cable was pulled always won, and then neither other machine could join it. |

Seventeen probes and guards had not closed this, because two machines can't tell whose link has failed. A third machine can, by trying both.

## The design

[The architecture](../docs/internals/failover.md#keepers) has the swaps. The record names the loser as the standby, and nothing is released while it does. These were the choices.

**When does the standby claim?** Only the last of these was built.

| | why not |
|---|---|
| After a fixed time | With the whole link network dead, the address would move for nothing, and the input that the winner had taken would be lost. A sick standby would also interrupt a sound winner. |
| When its own probe reaches the spare | Neither replica knows the spare's address, since a feed runs one way. |
| **When the spare dials it** | The dial is the proof that these two can pair. The spare has both addresses from the record, and it alone knows how the winner's attempt is going. |

A dial alone was not enough. A spare with an old view of the record dials the same machine for a feed, so it must also send `Summons` with the epoch.
A standby claims without a spare if six of its own writes in a row show none of the primary's. It counts writes, and not time, so that an outage of etcd is not taken for a death.

**Does the winner's guest take input while it pairs?** No. The frames wait in `InputQueue`. A guest that stands still writes nothing, so the resync converges however heavy the load is.
The cost is the time that the guest then needs for the backlog. The other way was not built.

**How does a standby rejoin with `pause`?** A joiner's guest is overwritten as the resync arrives, so for that time the state would be on one machine again. A second guest would need the image's memory a third time.
The receiver already keeps a list of the lines in which its guest differs from the shadow, so one flag makes it leave the guest alone until the first checkpoint is whole.

**Try, and don't diagnose.** A primary whose card took in only 3 Mbit/s drew no verdict at all: the controller took it for a full network, and clients stalled for 10 s. With a warm spare the primary now leaves itself out on suspicion, once a minute at most.
No probe was deleted. Each is still the only judge in a pair that has no spare, which must do no worse than before.

## What went wrong

The simulator found each of these before any landed.

- The faulty machine won, paired with the spare, and was destroyed 0.1 s later. The new backup had no warm spare yet, and went alone beside a living standby. Now a standby that answers counts as the next spare.
- A standby refused a record whose primary it did not know, and stayed silent for ever. The spare had been enrolled and had been switched over to between two of its writes.
- A backup that had seen etcd rolled back never believed that it was the standby, so a pair that pauses never came back. It now takes its primary's word.
- The window was counted from the oldest response that had not been compared. Output that waited for a checkpoint was older, and over a thin link two attempts then stalled clients for over 2 s.
- A claimant that had gone alone let the same slow spare cut at once, which stalled clients a second time. It now rests for 1 s.
- The first rule for a queue fired when every machine's network was full. The new primary could not pair, went alone, and its network never drained. Now the link's queue must be no longer than the primary's own.
- A claimant behind a full network took the queue for the gateway's distance, and never slowed its pace. A backup's first answer from the gateway now bounds that distance.
- A cold spare that was leaving the place to a warm one summoned the standby, without having tried the primary.

The lab found three more, on a crowded machine.

- A joiner that had confirmed gave the primary up when the turn ended, just as it was being enrolled. That broke the new pair, and clients waited for 3.2 and 4.5 s. It now stays for as long as it hears the primary.
- A crowded primary left itself out, and its sound successor needed more than half of the window to pair. The crowded one claimed the service back, went alone, and took the state with it. A primary that has asked to be left out is no longer summoned within the window.
- An overtaken standby left the next place to the warm spare for 0.5 s, though that spare was by then the backup.

## What was measured

`./run audit deaths --seed 857630`, with that trial's small load on a busy host, had 29 sicknesses that each ended in a death. Every promise held, and nothing was released alone. The longest stall was 677 ms, and that of a plain kill 320.

189,000 fresh seeds ran on three successive builds, and 25 failed. Most were stalls and held output behind a thin or slow link. One lost the state: two machines without storage, by [bug 9](bugs/09-a-primary-whose-ip-was-filtered-stayed.md). None broke rule 20 or 21.

## A second measurement

All of it ran on a host with 32 cores and a load average of 60 to 160, so no time here is the product's own. The commits were `b5e030a4` to `99537c92`.

| what | without storage | with it |
|---|---|---|
| `./run audit deaths`, four times: 116 deaths at 3,000 requests a second | Nothing lost, reset or released alone | The same |
| its longest stall in each run, in ms | **3,444**, 832, 690, 786 | 798, 869, 696, 816 |
| a plain kill's, of which 400 is allowed | **942**, 373, 305, 349 | **724, 472, 431, 679** |
| the whole link network or both other machines die, nine times: the longest stall | 1,120 to 1,204 | 1,186 to 1,630 |
| changes of primary in a minute with all three under `crowd`, under `slow`, and at 1.4 times their limit | 0, 1, 0 | 0, 0, 0 |
| the primary's card takes in 3 Mbit/s: trials that stalled for 2 s, at most for 2.7 | **3 of 12** | **5 of 9** |
| it loses 30% of its IP: the same, at most for 3.8 | 0 of 16 | **2 of 12** |

In the stall of 3.4 s the host starved the sound primary while its backup was mute. `slow` stops guests by a signal, so each backup was soon put out as stopped, over 50 times in the minute.
At 2.8 times the limit, some clients gave up after 120 s, and that run has no count. The outside scripts with a frozen backup or a dead link port lost nothing in three rounds each way. But with storage, four of their six runs with a frozen backup timed out in their first upload.

**`main-deaths` failed, and says little.** Its clients all timed out before the first fault, and each spare took up to 50 s to warm. It was ended after 27 of its 101 deaths, which had met no load.
Its complaints of P1 were checked against the record: each gap in a card's history is exactly the requests that a client had given up. The kills were not timed on calm cores. `./run bench spare-failover` does that.

**Fresh seeds.** About 300,000 ran on nine successive builds, a third of them with three machines and single faults, and 43 failed.

| seeds | |
|---|---|
| 1 | Rule 20: [bug 413](bugs/413-a-wrong-verdict-let-a-faulty-winner-go-alone.md), fixed |
| 13 | Rule 20, by a new wait in [a planned stop](bugs/337-a-replica-leaves-before-the-spare-has-joined.md), fixed. It also made one run never end |
| 2 | The state was lost to two faults: [bug 410](bugs/410-a-standby-stops-just-after-its-primary-has-died.md) |
| 13 | A stall of 2 s. Eleven were overloads, and the five of those that were traced are [bug 178](bugs/178-a-thin-link-stalls-three-machines.md) |
| 12 | Bugs 147, 149, 177, 322, 412, 414 and 416, by their traces |
| 1 | Seed 180161456643055 at `99537c92`: after ten overlapping faults the guest's clock had lost 100 ms. It was not traced |

The last change to the rule, [bug 417](bugs/417-a-crowded-primary-took-the-service-back.md), has had only about 20,000 seeds.

## A third measurement

The outside scripts ran on 16 of the host's 32 cores, beside other labs and builds. Each figure is a trial's longest stall in seconds, and a failure is in bold. No state was lost.

**At `6b7ce8b2`,** where all but the first run of each kind also logged the primary's readings:

| | without storage | with it | load average |
|---|---|---|---|
| `primary-hears-slowly spare` | 1.5, 1.1, 1.2 | 1.4, 1.6, 1.2 | 18 |
| | 1.6, 1.5, **2.2** | 1.3, 1.5, **2.2**; 1.6, **2.1, 2.4** | 33 |
| | 1.2, **2.6**, 1.4; 1.6, 1.9, 1.6 | 1.8, 1.6, 2.0; 1.7, 2.0, 2.0 | 66 to 70 |
| `primary-loses-ip spare` | 0.8, 0.9, 0.8, 0.9 | 1.0, 0.8, 0.7, 0.7 | 17 |
| `crowded-primary-goes-alone` | | 1.8; **2.3**; 1.6 | 14; 27; 18 |

**With [bug 480](bugs/480-a-full-queue-dropped-the-request-that-timed-it.md) fixed,** three runs in a row of each. Eight small labs ran at once, at a load average of 25 to 75. The last line's ran with no other lab, at 14 to 33.

| | without storage | with it |
|---|---|---|
| `primary-hears-slowly spare` | 1.8, 1.7, 1.0; 0.9, 1.2, 0.9; 1.0, 1.0, 0.9 | 1.4, 1.9, **2.1**; 1.1, 1.0, 1.4; 0.9, 1.1, 1.2 |
| `primary-loses-ip spare` | 0.9, 1.8, 0.9, 0.9; 1.5, 0.4, 0.7, 0.7; 0.7, 0.9, 0.9, 0.9 | 1.1, **2.3**, 1.1, 0.9; 1.4, 0.8, 0.8, 0.7; 0.8, 0.8, 0.7, 0.8 |
| `link-port-fails-first` | 0.8, 0.8; 1.0, 0.8; 0.7, 0.8 | 0.8, 0.4; 0.8, 0.9; 0.8, 0.8 |
| with `pause` | 0.8, 0.8; 0.8, 0.8; 0.7, 0.8 | 0.3, 0.9; 0.9, 0.8; 0.8, 0.8 |
| with `mtu` | 1.7, 1.7; 1.9, 1.8; 1.7, 1.8 | 1.8, 1.8; 1.8, 1.9; 1.7, 1.7 |
| `hiccup-then-death early` | held; held; held | **timed out**; held; held |
| `hiccup-then-death-paused` | held; **failed**; held | **timed out**; held; held |
| `balancer-hides-a-lost-disk`, `restored-etcd-revives-old-state` | each held three times | the same |
| `crowded-primary-goes-alone` | 1.8; 1.1; 1.9 | 1.8; 1.8; 1.7 |

So these do not yet all hold three times in a row on such a host. The failures, by their logs:

- **2.1 s.** The takeover came after 0.7 s, and the new pair served 0.17 s later. The last requests of that time were answered 1.5 s after that. It looks like [bug 84](bugs/84-a-lost-request-waits-for-its-clients-timer.md), but the clients' timers were not read.
- **2.3 s with a crowded primary.** The same: requests of the 0.3 s before the takeover, which was the length of the old primary's queue, were answered 1.5 s after the new pair had formed.
  Pairing took 450 ms, for 23 MB. Its first 300 ms carried only 3 MB, and it is not known whether hashing or the resync's window held it back.
- **2.3 s with lost IP.** The sick primary blamed the link and put its backup out after 1 s, which is [bug 9](bugs/09-a-primary-whose-ip-was-filtered-stayed.md). The standby claimed 0.3 s later, and had the spare and both disks in the record after 0.35 s more.
- **The two timeouts** were in the script's first upload, of 48 MiB within 8 s, before any fault.
- **The script that failed** says that data was lost, but the counter went on from 1,679 to 1,680. A client had reached its limit of 8 s. The pair pauses by design until the script restarts a machine, and served again 3.3 s after the kill.
  Later runs showed why. A primary that pauses has no lease, and so doesn't announce the address. Clients go on repeating to the dead machine, and are answered only at their first repeat after the pause, some 16 or 32 timers after the kill. `ss` showed timers of 212 and 345 ms, and the waits were 7.1 and 5.7 s. From 250 ms on, the later of those repeats is past the script's limit. The other trials' longest waits were 3.3 to 7.7 s.

## What is left

- A crowded primary no longer costs the state, but may still stall clients for too long. With 4,000,000 cards, 30,000 requests a second and a primary limited to 45,000 packets a second,
  three runs on an overloaded host stalled for 1.5, 2.5 and 3.4 s, and lost nothing. On a calmer one it is mostly 1.8 s, which leaves little room.
- A spare whose join fails starts a new guest, and its next resync compares every page. With a large image a claimant then goes alone before it has paired. The state is on the sound machine by then, but only there.
- If a sound winner needs over half of the window, and the standby is sick but answers and has neither been found so nor asked to be left out, the sick one gets the last turn and may go alone.
- An overtaken standby is warm again only once its feed has compared every page.
- The spare dials only after the eviction, and its feed still stops while the network is full.
