# The backup feeds a spare its changed lines, and both replicas log when each page changed

**Problem.** After a loss the pair is unprotected until a new backup has the whole image. With `--fill`, at the main load and 2000 Mbit/s, that took 20.6, 21.8 and 21.7 s (`40de6d4`),
which is the link's time for 4.5 GB. The bar is 1.5 s. So a spare must have nearly all of it beforehand, in its shadow and in its guest's memory, and the survivor must know the rest without reading 4 GiB.

## What the feed carries

Only the last of these was built. The others were ruled out by what they would have to do.

| | why not |
|---|---|
| A third replica, in lockstep | It needs a core for its guest, and all input. A fleet's spare could not do that for ten pairs. |
| The primary's deltas, passed on as they come | They are the smallest, but each is a difference from the last, so none can be skipped. A feed that must stop for a full network would have to keep them all. |
| Whole pages that have changed | 4 KiB for a card's 24 bytes. |
| **Lines that have changed, as they now stand** | A bit for each line bounds what is owed, however long the feed stops. A line that is caught half written is simply sent again, so the backup's image thread shares no lock with the feed. |

The backup is the source because the primary's network is the busier, and because the backup's receiver already knows which lines each delta writes.

## What the survivor knows

Either replica may be the survivor, and the primary is ahead of the backup by an unknown amount. Both count the messages that change their shadows, and keep for each page the count at which it last changed,
in 16 bytes a page. A round of the feed ends by naming the count at which it began. The survivor sends every page that is later.

Checkpoint numbers would not do as the count, since a pair whose answers never differ makes none. The backup names a count only while it is owed no missed page: until then its shadow has the wrong bytes in a page
that the primary has already logged. The model has a mutant for that.

## The time went into searching the image

At first (`fbccaf8`) only the first pass was shortened, and the survivor then tracked its guest afresh and compared it with its shadow, as any resync does.
`6c0506e` keeps tracking on for 2 s after a pair with a warm spare parts. The sender or receiver that ends leaves a list of the pages that it knew to differ, and the next sender carries on from that.
One traced run of each at the main load, on a machine with about twice as many busy threads as cores:

| ms | searching | still tracking |
|---|---|---|
| from the takeover until the spare has dialled | 60 | 77 |
| finding which pages exist | 93 | 25 |
| sending what the spare lacks, with the spare's own search for its pages | 224 | 0 |
| protecting the image again, and comparing it with the shadow | 809 | 9 |
| catching up, the first checkpoint, and the record | 39 | 72 |
| **from the takeover until the record names the spare** | **1,225** | **183** |

An earlier run of the search took 1,629. The second way was kept, because it also takes no longer for a larger guest. The first remains for a spare that comes later than 2 s.
In the second run nothing had changed since the feed's last round, which had finished while the primary was being missed.

## What went wrong

- The first count advanced with each round of the sender's, even one that sent nothing. After a switchover the two logs would have disagreed, and a page could have been left out. Now only messages count,
  and a switchover fails unless both ends have the same count.
- A spare that is turned away by the backup takes it that another is being fed, and leaves the next place to that for half a second. After SIGTERM to a primary the warm spare was itself turned away, by the backup that was leaving.
- The feed compressed its lines whole. So a card number that had not changed was compressed beside clients' requests whenever its line changed, which allows [the guessing](deltas-are-deferred-and-compressed.md) that
  deltas were designed to prevent. Now zeros are left out, and only the tokens are compressed. That doubled the feed: from 82 to 169 bytes a request, in 15 s at 10,000 requests/s.
- A switchover waited for the feed's thread to wake and close its link: 0.7 to 1.6 ms of the clients' pause, on a busy machine. Now it waits only for a step that is under way, which took under 0.01 ms five times in six, and 0.9 once.

## In a fleet

A copy is a process, as a replica is, so that nothing of one service's data is in another's address space, and the copy that is needed simply becomes the replica. Spares don't claim pairs to warm:
the backup takes one feed, and that settles it. A spare that takes a place ends its other copies, since a replica's machine should have its memory and its network to itself.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A warm spare

1. While the record names a backup, `Spare::look_for_feed` dials that machine. `Backup::accepts_feed` takes one spare at a time, on a second link with [a thread](../src/io/dirty/feed_thread.h) of its own.
2. [`FeedSender`](../src/protocol/checkpoint/feed_sender.h) offers each page of the backup's shadow by its hash, or sends it unasked while the spare lacks them all. Then, ten times a second, it sends the lines that have changed. A backup that is about to stop sends them every 4 ms.
   The spare's `ImageReceiver` puts them in its shadow, and in its guest, which has never run.
3. Both replicas count the messages that change their shadows, and [`ShadowLog`](../src/protocol/checkpoint/shadow_log.h) keeps the count at which each page last changed.
   Each round of the feed ends with the count that it began at. That is the copy's *version*.
4. When a place opens, the spare joins as any other does, but first tells the survivor its version. The resync then leaves out each page that has not changed since.
5. A survivor that has just had a warm spare goes on tracking its guest's writes for 2 s. If the spare joins in that time, nothing walks the image, and the resync takes as long for a large guest as for a small one.
   If the spare comes later, the second pass compares the whole image with the shadow, as usual.

The copy is torn between rounds, and nothing relies on it but that resync. A version means nothing outside the *history* that began with the pair's own last resync,
so a spare that comes back from an earlier pair is compared page by page. [The journal](a-warm-spare.md) has the alternatives.
