# Bug 781: the link's certificates expired in silence

**Found by** outside testing, at `bcbca326`.

**How it showed.** Once they had expired, all three machines still said `protected` and `warm`. A kill or a stop of the primary then left one machine answering alone until they were renewed.

**Cause.** `Upkeep` looked at a certificate only when its bytes changed, and links that are up stay up. `abreast check` looked at the machine's own certificate, and not at its authority's.

**Fix.** Twice a second each machine verifies its own chain as a peer would, for now and for 30 days on. The second gives advice. If the first fails, a replica has the obstacle `certificate_expired`, and a spare ends its feed, so nobody counts on it. A renewal undoes both.
The backup's word has a byte of its own in the ack. As its `obstacle` it would have hidden the primary's, and barred a switchover, which needs no new link.

Letting a machine join with an expired certificate would keep the pair whole. It was rejected: expiry is how many operators retire a machine, and a joiner sees all card data.
So an expiry that is ignored for a month is still a fault, and a failure after it a second one.

**Test.** `test_the_status_tells_of_each_machines_expiry_until_it_is_renewed`, in [test_upkeep.py](../../tests/system/test_upkeep.py).
