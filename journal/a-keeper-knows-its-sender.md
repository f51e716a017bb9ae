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

## What is left

Both take a revert by less than about 40 ms.

- **A replica of a pair** that is back before its partner has gone on without it, which is about 200 ms. Only the partner could tell, and the third seat votes without waiting for that one, since it may be dead. To close this, the words would need a digest of the link, and each vote a round trip more.
- **A machine that loses power** between the revert and the first word that it hears. Its disk may then have a commit or two of its own, under the keeper's positions. This one holds for a revert of any length. To close it, each commit would have to name its predecessor by digest, on both disks.
