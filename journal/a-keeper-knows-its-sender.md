# A keeper knows whether its sender has been put back

## The problem

A machine that is reverted with its memory finds out when a seat echoes a round that it never sent. Rounds rise about every 40 ms, so less could be undone unseen. [A review](a-review-of-the-limits.md#the-bugs) found that a lone primary would then begin a new session, and that its keeper would drop the commits which it had confirmed meanwhile.

Reading on showed three more ways:

- Commits of a steady load have the same size. If the first after the revert is lost with the connection, the count of bytes matches again, and the old session goes on over a gap.
- The keeper's answer for the forgotten commit passes for that of the new one, which has the same position.
- However far it went back, the machine writes commits to its own disk until it finds out. They have the positions of others. A recovery took the last of them as the base of the keeper's tail, which doesn't cover the lines that they changed. That is a state that never was.

## Options

| option | against it |
|---|---|
| Compare positions | A number catches up. |
| Compare the commits' stamps, which the log has already | Safety would rest on a clock, and a gap between two commits would not show. |
| A random number in each commit | A reverted machine draws the same. |
| Let a round rise with each commit | Each answer would wait for a word. |
| **A digest of each session, over the tags that its pieces already have** | Chosen. It reads 16 bytes of each message. |

## The rule

Each message carries the digest of those before it, and each confirmation that of its commit. A session begins with the commits that the sender has sent since the last that was confirmed.
Within one epoch, a keeper whose last commit is not among those refuses, and keeps what it has. The sender asks no other keeper in that epoch, and its machine stands down as after an echo.

A replica that has gone back then vouches for its own commits only through the last that it has itself seen cleared, and its oath says so. A recovery takes no later one as a base or as an offer.

The digest is not in the keeper's log, whose format stays as it is. After its own restart a keeper compares positions only.

**Tests.** `RevertedSenderTest` and `RevertedDiskTest` in [keeper_test.cc](../src/protocol/store/keeper_test.cc). The simulator's `revert` now spoils the digests too, demands that the keeper takes nothing more, and that no other machine is ever refused so.

## A machine that loses power before it finds out

Its disk then has commits of its own under the keeper's positions, and no oath says so. That did harm in two ways. If the disk's last commit was earlier than the keeper's, it became the tail's base, which made a state that never was.
If its numbers had caught up, it passed for the later state, and the keeper's answers were lost.

| option | against it |
|---|---|
| Each commit names its predecessor by digest | Either disk may leave commits out, and a tail lacks all between its anchor and its first. A chain with gaps proves nothing. A session's digest doesn't exist for a pair's commits. |
| Compare the commits that both logs have | The same gaps. And a vote can't wait while two logs are read. |
| Never count a lone primary's disk beyond its keeper | Another keeper may have cleared those commits, or this keeper's disk may be the one that went back. |
| Write to the own disk only once the keeper has confirmed | Two syncs in a row for each answer. |
| **Each commit lists those since the last that was cleared** | Chosen. The disk then has what the process had in `SentCommits`, and the last commit alone decides. It is about 100 bytes. |

1. A tail is applied to the *earliest* commit of its reach, where it was the latest. The tail has every line since its anchor, so that is as good, and it is from before any revert that left the anchor on the disk.
2. A keeper's word has the stamps of its anchor and its last commit. If either lies between a disk's cleared commit and its last, and is not in that one's `Descent`, the disk counts as after an echo. A commit whose descent lacks the anchor is no base.

A commit is named here by its batch and its stamp, which the table above turned down. No order of stamps is used, and a gap shows in the list. What remains is that a second history would have to cut the same batch in the same nanosecond. A digest of the lines would cost a pass over each commit on three machines.

**Tests.** `RevertedDiskTest` in keeper_test.cc. The simulator demands that no sound disk's descent lacks what any keeper holds, and after `revert` that the machine doesn't load its own commits beside the keeper's. `forked_disk_believed` is planted against that.

## What is left

- **A replica of a pair** that is back before its partner has gone on without it. [A vote now waits for that partner](a-vote-waits-for-the-partner.md).
- **Both replicas' disks are slow at the moment of the snapshot,** so that a tail is anchored among commits that the primary's has left out. [A base now needs proof](a-base-needs-proof.md).
