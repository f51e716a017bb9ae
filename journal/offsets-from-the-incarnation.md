# Both replicas rewrite, to a number that neither guest chose

**Problem.** The two guests pick different initial sequence numbers. The backup must know its offset
before the client sees a SYN-ACK, and offsets must survive checkpoints and any number of failovers.

**Options.** Not measured; the first costs a round trip between the replicas in every handshake.

1. *The client sees the primary's number.* The primary tells the backup, and waits to hear that it knows.
   A promoted backup then has offsets where the first primary had none, so there are two kinds of primary.
2. *Keep the offset inside the guest's image.* It would be checkpointed for free, but it amounts to giving
   both guests the same number, and would make the injected difference a sham.
3. *The client sees a keyed hash of the connection's incarnation.* The proxy names an incarnation for
   each SYN that it mirrors. Each machine learns its own offset from its own guest's SYN-ACK.

**Chosen: 3.** The backup's SYN-ACK, which the primary waits for anyway, proves that it has its offset.
No client packet is ever used to learn one. Both roles run the same code, and the comparator sees only
the clients' numbers.

At a checkpoint the backup's guest becomes the primary's, and so must its table. Each rewriter
remembers the old value of the tuples that have changed since the last cut. The primary sends the new
values of its own; the backup first undoes its own. A connection that opens and closes between two cuts
leaves no trace, so the log is bounded even if no checkpoint comes for days.
