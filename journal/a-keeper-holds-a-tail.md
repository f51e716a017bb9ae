# A keeper holds a tail, which fits any commit in its reach

**Problem.** An answer must be on two machines, also just after one of the pair has gone. A cold spare can't be sent 4 GiB in 2 s, and a keeper on etcd's machine has no image and no key.
So it can hold only the changes since a commit that the absent machine has whole, and that machine must be able to go back to that commit. Outside testing proposed this, with a model. This entry is about how the bytes are held.

## What the keeper stores

| | |
|---|---|
| A second `Store` on a remote `Disk`, as proposed | Not built. Each sync would be a round trip that the writer waits for, frames would cross the link padded to 4 KiB, and after a restart the keeper could not tell what it holds without the key. |
| A format of its own, with checksums | Not built. It would repeat the torn writes, blanks, chains and compaction of the store. |
| **The same `Writer` on the keeper, under a key of zeros, with the primary's entries sealed inside** | It costs a second pass of AES. `survey` finds the last commit, and the description says what is held. The primary's end is a second `Journal`, whose jobs become messages. |

Messages are numbered by their bytes, and a gap starts another session. So the transport needs no events and no back-pressure, and a lost connection, a restarted keeper and a new epoch are one case.
A new session first offers the lines since the last commit that the keeper confirmed, then those since the anchor, and then the image.

## One anchor was not enough

The proposal had one commit, which both machines load exactly. But each replica learns by a heartbeat what has been cleared, so their anchors differ, either way round, and the winner's decides.
Entries hold bytes and no differences, so a tail gives the same image on top of *any* commit from its anchor to its last. It carries that range, as the last commit of each epoch, and the loser takes its latest commit within it.

That also split the anchor in two. Where a tail starts must stay put for as long as the partner is away, which may be minutes. The way back need only reach the last commit that was cleared, since every later history has that one.
With one pin a lone primary would have kept old bytes of all that it wrote, up to an image, and every segment.

## Wrong guesses

- **That the way back could end with the guest.** Without storage, a loser that had loaded a tail and then lost its claim started another guest, and the tail then fitted only the primary.
  The simulator's check of P8 showed it in 6 of 1,200 seeds, three of them after a revival. The shadow outlives a guest anyway, so its trail now does too, and none of the six came back, though other fixes had landed meanwhile.
- **That an anchor holds through a revival.** The others may have gone on from the revived state and given up their way back. A new restoration now has no anchor.
- **That trouble can wait for the next commit to clear.** No primary sends one to a seat that has trouble, so one full disk kept a seat out for good. The keeper now tries a write each second.
- **That a reader always has a promise,** from which it knows the lineage. With both replicas wiped, the keeper's whole log could not be read. Only a run of the real programs showed that, since the unit test had made the promise itself.

## A keeper's room, and the pace of its base

A keeper keeps its old tail until a new one is synced, so one that had filled its room stayed failing, and clients waited for a backup. Two things filled it needlessly: a base that could never fit, with commits between its parts,
and the same lines written again and again. The keeper now tells its room. A tail grows only if that is 3.25 images, since a whole log can't become a tail again. Otherwise it is begun anew from the anchor, once it has taken two fifths of the room and has doubled.
A first try went by `bytes_since_anchor`, but that counts a line once for each commit, and so soon said that nothing was to be gained.
The price is that a replica which is asked to stop waits for a joiner, where it used to leave behind a log that filled within minutes. The status says so.

The base was first paced like a compaction, at 32 MiB a second, in parts of 32 KiB. Each late round of the thread lost its share of that pace, so on crowded cores 104 MB took over 10 s, and 4 GiB would have taken two minutes at best.
All that time the state is whole on only one machine that runs. So that base now has only the bound of a first one: 1 MiB on its way, ahead of any commit.

## What checks it

`keeper_test` plays whole lives of a service with real senders, stores and keepers, which lose power and messages at random: 30 for each kind of storage, and 870 more were run once.
Where the protocol uses keepers, the simulator rebuilds one kept commit in twenty from the bytes of every disk, shadow and kept log that it fits. It caught a tail that begins now, a shadow that is not put back, a missing fence,
a disk with no way back and a trail that ends with its guest, at the seeds 1, 29, 1, 141 and 2,858.

With the real programs, no storage, 256 MiB and 8,000 requests a second, all on four crowded cores, the primary's death beside a keeper stalled clients for 0.39 s. In another run the tail was whole within about 15 s. Each was one run.

## What a healthy pair pays

Both image threads save each line before they change it. Measured as the thread's processor time for each request, with a real sender and receiver on one core and no network: an image of 1 GiB, three writes of 100 bytes
at random for each request, and 60 requests a millisecond. Checkpoints came every 2 ms with storage, and every 16 without. The machine was crowded, with up to 30% stolen. Each cell has its runs, in ns.

| | no storage: sender | receiver | storage: sender | receiver |
|---|---|---|---|---|
| no old lines | 2,064, 2,090 | 1,883, 1,885 | 2,365, 2,254 | 2,523, 2,390 |
| appended to a vector (earlier runs, against 2,127, 1,940, 2,388 and 2,460) | 2,757, 2,682, 2,752 | 2,275, 2,145, 2,214 | 2,733, 2,894, 2,649 | 2,693, 2,889, 2,800 |
| copied into chunks | 2,748, 2,576 | 2,295, 2,129 | 2,633, 2,566 | 2,728, 2,725 |
| **the same, past the cache** | 2,341, 2,193 | 2,172, 2,003 | 2,444, 2,354 | 2,699, 2,615 |

So the cost was the cache misses of the place that they go to, and not the vector. What is left is on average 4 to 11% more for a thread that is not the guest's, or about 1.2% of a core at 60,000 requests a second.
What that does to a client's p99 has not been measured.

## Not done

- A restart forgets the anchor. A primary that comes back from its disk with only a keeper sends that an image before its first answer, unless the keeper has exactly its last commit.
- A loser fetches the tail only when it is to serve, so its catching up takes as long as the tail is large.
- A keeper whose room is too small for even the lines that have changed fails until the pair is whole again. So does a whole log whose image has since outgrown the room.
