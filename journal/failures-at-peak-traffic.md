# Failures at peak traffic

**Problem.** At the main load a plain kill stalled clients for 0.46 to 1.3 s, where the aim is 400 ms. With storage a cold machine took 14 to 22 s to become the backup, where the aim is 10.

**Method.** A lab with `--fill --disk plain` and default storage, on a machine of 32 cores that ran nothing else. The primary was killed, and restarted 2.3 s later. A throwaway build logged each step of the takeover, and could turn each change off.
The clients' packets were captured. The cores waited for the host for under 0.05% of the time. Old and new builds were not run in turn, and each figure is one kill.

## Where a kill's time goes

| ms after the primary's last answer | |
|---|---|
| 190 | The backup claims. The vote and the swap take 6 to 9 |
| 200 to 210 | The address has moved |
| 250 to 260 | The first commit is on the keeper, and answers leave |
| up to 450 | Clients repeat what the primary took with it |
| 470 to 600 | The last of those is answered. Commits are 50 to 65 ms apart meanwhile, since a guest with a backlog rests between cuts |

**We guessed wrong about the clients.** We took the stall for a second repeat, at 0.6 s, after a first that had come too early. Few connections needed that. The worst are the busy ones: with two requests out, Linux sends a tail loss probe,
and starts its timer again from there. So a request that died with the primary, and whose probe left just before the address moved, is repeated about 230 ms after that.

**So the floor is the takeover, and 230 ms, and one commit:** about 450 ms. No packet of the server's makes Linux repeat sooner, unless the client sends something new.
400 ms need a takeover within 150, and so giving up [the pause of 160 ms](a-hiccup-costs-no-copy.md) that costs no copy. `service.both_hear` has no such floor.
Not built: to claim 20 ms sooner once the third seat misses the primary too, which would leave the bar missed.

## What each change gains

| change | without | with |
|---|---|---|
| **A busy takeover's backlog drains before a joiner's first cut.** A warm spare joined 0.2 s after the takeover. Its guest had never run, and output stood still for another 0.2 s, so busy clients timed out again. It costs 0.35 s of protection, while the spare keeps the commits | 970, 731 ms. In earlier builds 761, 1,295, 1,610, 1,643 | 581, 601, 564 ms |
| **A store's frames stay in the heap.** Setting `M_TRIM_THRESHOLD` had fixed glibc's threshold for mappings at 128 KiB. So each frame of 256 KiB was mapped, faulted in on the image's thread, and unmapped. Those were the "faults of anonymous memory" of [the last look](stalls-beside-a-keeper.md) | a cold join in 14.1, 14.5, 17.5 s | 7.9 s |
| **That, and a spare gives back no page that is about to arrive.** A page whose hash had missed was still zeros, so its memory was freed, with a shootdown, and faulted in again. The two were not timed apart | a spare warms in 33.9, 36.5 s | 22.2 s |
| **An empty spare is fed without hashes,** and uncompressed while the link keeps up | 22.2 s | 18.4, 19.3 s |

The spare's image thread is then half idle, so the feed's window is probably the limit.

## Looked at, and left

- **The loser does not follow the tail,** and a restart beside only a keeper still sends the whole image.
- **Bugs 107 and 9** still stall clients for over 2 s: in 3 of 3 trials, and 1 of 4. None lost an answer.
- **A slow link, beside a warm spare.** The primary first puts its backup out, and is tried itself only once a second has joined and done no better. At 10 Mbit/s that join takes 3 s, and a backlog puts it off by 4 s more.
  A guess was that such a join finds out too late that the guest outruns it. To find that out within 0.5 s changed nothing, and was not kept.
- **Known bugs whose tests pass.** With 200 seeds each, the scripts of 830 and 482 still fail. Those of 481, 475 and 67 don't, but those bugs were always rare, and no change is known to have ended them. None was closed.
