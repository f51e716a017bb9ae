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

[The architecture](../docs/architecture.md#pairing-before-answering) has the swaps. The record names the loser as the standby, and nothing is released while it does. These were the choices.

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

## What is left

- A crowded primary no longer costs the state, but may still stall clients for too long. With 4,000,000 cards, 30,000 requests a second and a primary limited to 45,000 packets a second,
  three runs stalled for 1.5, 2.5 and 3.4 s, and lost nothing. The host was itself overloaded in all three, and no run was made on quiet cores.
- A spare whose join fails starts a new guest, and its next resync compares every page. With a large image a claimant then goes alone before it has paired. The state is on the sound machine by then, but only there.
- If a sound winner needs over half of the window, and the standby is sick but answers and has not been found so, the sick one gets the last turn and may go alone.
- An overtaken standby is warm again only once its feed has compared every page.
- The spare dials only after the eviction, and its feed still stops while the network is full.
