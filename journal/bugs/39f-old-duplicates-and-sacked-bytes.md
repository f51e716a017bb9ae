# An old duplicate could pass for new bytes, and SACKed bytes could be taken back

**How it showed.** By reading, and then in tests of the guest. A segment with an old timestamp, as from before the sequence numbers last came round, was given to the server.
And a short repeat inside bytes that were held beyond a gap made the guest forget the rest of those, although it had SACKed them.

**Cause.** Timestamps were negotiated only for the clients' timers: the guest checked none, and ours stood still. lwIP cuts a kept segment short where a later arrival begins,
even if that one ends sooner.

**Fix.** The guest drops a segment whose timestamp is over 2,000 ticks older than the newest that it has taken in the last 255 s (PAWS, RFC 7323). The margin is for what a takeover replays.
A segment that lies wholly within a kept one is given to lwIP as a bare ACK.
Our own timestamp is now the service's clock, in seconds. A backup uses the reading that came with its latest heartbeat, and never its own estimate, so no successor's is lower.

**Cost.** Eight bytes of each connection, which were padding. Clients' echoes now change each second, so their headers compress a little less on the link.

**Test.** `Tcp.AnOldDuplicateIsKnownByItsTimestampUnlessTheClientsClockMayHaveWrapped` and `Tcp.AShortRepeatLeavesWhatWasHeldBeyondAGap`.
`NodeTest.TheServicesTimestampCountsSecondsWhicheverMachineSends`, and the simulator's `backups_timestamp_stands_still`.

Found by: outside testing.
