# Our window is not scaled

Storage [has since made a scale necessary](bugs/290-an-upload-moved-one-small-window-for-each-sync.md).

**Problem.** [The audit](auditing-the-chain.md) saw the right edge of the offered window go back by 2 bytes, across a takeover and a join.
Debian's lwIP scales its window by 2, and rounds down. A new releaser took its table from the guest's rounded reports, and then rounded what was left of the window again.
One rounding alone moved the edge back by a byte whenever an odd number of bytes was acknowledged.

| option | |
|---|---|
| The guest reports its exact edge beside the rounded window. | Ends the second rounding, but keeps the first, and adds a field. |
| Round up, as Linux does. | Offers a byte that a guest may not hold, against rule 2. |
| **Give 0 as our scale.** | Chosen. lwIP's window is at most 65,535 bytes, which fits the header, so the scale bought nothing. |

The option is still sent, so the peer's window is scaled as before. The rewriter, the comparator and their messages no longer have a scale at all.

The audit allowed an edge to go back by less than one unit of the scale, which is now nothing. The simulator checks the same of every segment.
Its twins had been excused from agreeing whenever their windows were scaled, and that excuse is gone too.

**That check found a second way,** in about one seed in 6,000. A primary that had just dropped its backup sent answers again with the ACK and window that it knew
to have left, and the backup might have sent later ones. What is sent again now carries all that is agreed. After an outage the ACK still
[waits for a timestamp](a-timer-that-remembers.md), so it may be older than the backup's last, which a client ignores.
