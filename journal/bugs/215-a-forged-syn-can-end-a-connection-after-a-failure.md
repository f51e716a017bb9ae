# Bug 215: a forged SYN can end a connection after a failure

Found by: an independent review of the changed tests.

**How it showed.** For 5 s after a failure, a SYN for an open connection ended that connection if its timestamp was the client's present one, to within 2 s. Linux would only challenge it.
Linux gives each pair of addresses a random offset, so a forger's one guess is right once in a million. A client whose timestamp is its uptime tells it to anybody who can connect to it.

**Cause.** [The fix of bug 161](161-a-kept-syn-was-answered-behind-a-nat.md) trusted the timestamp, so that a client whose RST and SYN both died with the primary is answered within 2 s.

Two promises meet here, and only a proof that the sender hears the client's packets keeps both.

| option | |
|---|---|
| Always challenge | That client waits 2.06 s, which breaks P3, with no attacker. |
| Challenge, and answer the SYN once the client's RST has come | That was bug 161: a NAT has closed its entry by then. |
| Ask every client after a failure whether it is still there | A NAT that has forgotten an idle client would reset it. |
| **Answer with a SYN-ACK beside the old connection, and end that once the handshake is over** | Chosen. It keeps both. |

**Fix.** The guest holds the *successor* as an ordinary half-open connection beside the old one, and gives each segment to the one whose numbers it has. The comparator goes by incarnations, and needed no change.

A second row for the tuple in the rewriter would have changed the checkpoints and the store. Instead the host tells the guest, in each SYN's unused ACK number, where a successor must begin to have the old connection's offset. One row then translates for both.
The successor's SYN-ACK is marked to set no offset. When the old connection ends, for whatever reason, the guest sends it again unmarked.

The timestamp is still asked for, since a SYN-ACK for an old duplicate could make a NAT forget the live connection's numbers.

**Cost.** Such a client gets its SYN-ACK twice. A server that still has the runtime of `94e9f9b8` keeps the bug until it is deployed again.

**Tests.** `Redial` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc), the successor's test in [rewriter_test.cc](../../src/protocol/lockstep/rewriter_test.cc),
and `test_a_syn_that_has_the_clients_timestamp_ends_no_connection_after_a_failure` in [test_security_clients.py](../../tests/system/test_security_clients.py).
