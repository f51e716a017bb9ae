# Bug 215: a forged SYN can end a connection after a failure

Found by: an independent review of the changed tests.

**How it shows.** For 5 s after a failure, a SYN for an open connection ends that connection if its timestamp is the client's present one, to within 2 s. Linux would only challenge it.
Linux gives each pair of addresses a random offset, so a forger's one guess is right once in a million. A client whose timestamp is its uptime tells it to anybody who can connect to it.

**Cause.** [The fix of bug 161](bug-161-a-kept-syn-was-answered-behind-a-nat.md) trusts the timestamp, so that a client whose RST and SYN both died with the primary is answered within 2 s.

**Open.** Two promises meet here, and only a proof that the sender hears the client's packets keeps both.

| option | |
|---|---|
| Always challenge | That client waits 2.06 s, which breaks P3, with no attacker. |
| Challenge, and answer the SYN once the client's RST has come | That was bug 161: a NAT has closed its entry by then. |
| Answer with a SYN-ACK beside the old connection, and end that once the handshake is over | It keeps both, and is the fix to build. The rewriter and the comparator must first hold two connections for one tuple. |

The forger needs the connection's address and port, a path that passes forged sources, and the moment of a failure. It can end a connection, and can neither read nor add to one.

**Test.** `Redial.ThatIsForgedByOneWhoKnowsTheClientsClockEndsNoConnection` in [real_clients_test.cc](../tests/guest/real_clients_test.cc) is expected to fail.
