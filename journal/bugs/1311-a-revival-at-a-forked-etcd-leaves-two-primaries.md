# A revival at a forked etcd leaves two primaries

**How it showed.** An operator revives a at a forked etcd, 12 ms after c has won at the real one. c's lease is real. The simulator took the revival for the latest record, found that c spoke without a lease, and ended the run. With the two writes in the other order it ended the run as a limit. So what follows was never judged.

**The check.** [`GivenUp`](../../tests/sim/given_up.h) follows the history that the revival gives up. That side's leases go by its own record. Its primary must fall silent when it is told, and keep its state. Each connection must get what one server would have sent, by one of the two ledgers.

**What it shows.**

| | |
|---|---|
| A connection with answers from both histories, or from neither | None. The revived side resets each one that it did not begin. |
| Answers that are lost | All that the other side gave after the fork: about four connections' in each run. That is what `--revive` asks the operator to confirm, and is now in the README's limits. The command refuses while it can reach a rival. |
| Both sides answering at once | Only with a fourth machine that is cut off with the revived one, and takes a seat. A connection may then meet another of its tuple on the other side, and hang until its client times out. |
| **A bug** | A second revival of the same machine, still cut off, replaced the record's fork by one of the first revival's history. The other primary then took that for a later state, and threw away the last copy of its answers. A fork now keeps its state until another machine is seated. `second_revival_hides_the_first` is planted against that. |

**Not judged.** A server's dials and datagrams may be made by both histories, as after any revival of a stale state. Such a run still ends at the fork.

**Test.** [revived_at_a_fork](../../tests/sim/scripts/revived_at_a_fork).

Found by: a seed of the gate.
