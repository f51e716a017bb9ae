# One client's flapping window stalled all the others

**How it showed.** A client asked for a download, and then only shut and opened its window, with 2 Mbit/s of ACKs. Others waited up to 10 s, and the backup was dropped.

**Cause.** Each time that the window opened, the guest sent again all that was in flight, up to 256 KiB, as if it had all been a probe. Only timers' repeats had a budget, and the comparator sent every repeat at once, ahead of answers. ICMP that lowers the MTU byte by byte, and ACKs of one byte each during a recovery, drew repeats in the same way.

**Fix.** An opening window takes back only a probe. Every repeat that no timer or takeover has caused is charged, in the one place where segments leave the guest, to a budget for its client's address: 500 segments, and 1,000 a second. Each segment that the client acknowledges earns two, which is what slow start sends after a timeout, so real losses cost it nothing. Beyond the budget a repeat is dropped, and left to the timer. Those within it are marked, and the comparator sends each after the answers that were waiting when it came. It does not make them wait for later answers too, or a network that is always full would starve every lossy download. A client can also draw repeats by silence, on many connections. So timers' repeats have such a budget too, from a connection's seventh in a row, which no single failure reaches.

A tester of this round then found that each opening of the window began that count anew, so 6,000 connections that flapped every 3 s drew 5,000 repeats a second. Now only the first opening since the client last acknowledged something does.
[SYN-ACKs and resets](132-syn-acks-and-resets-went-ahead-of-answers.md) had been left out too.

A client that acknowledged one byte every 3 s never counted as silent either: 6,000 such connections drew 3,900 repeats a second. Now a connection has six free repeats by timer, in a row or not, and earns two back
for each whole segment that is acknowledged. In the test, those connections drew 14,000 in 3 s before, and now keep to their address's 3,500.

A host on the machines' own Ethernet can tell [bug 114's pings](114-clients-that-only-the-backup-could-not-reach.md) apart by their MAC addresses, and so make the backup's frames take the detour and leave it at will.
Each change of way had what is unacknowledged sent again, outside any budget. Now [the changes that only one client's pings cause](../../src/protocol/health/way_changes.h) draw four resends, and then one a minute. Those for a backup that nobody hears draw one each, as before.

**Open.** Such a host can still keep the status from `protected`. One that answers only the primary's pings sends exactly what a client behind a broken path would, so nothing that the pair sees can tell the two apart,
and to ignore both would bring bug 114 back. Holding the detour for longer would only leave the pair unprotected for longer. Such a host can also take the service's address by ARP.

**Cost.** A client that shrinks its window to nothing over bytes in flight, and opens it within 200 ms, waits for the timer. So do the clients of a path that really breaks a third time within a minute. A spare byte of the link's reports now has a meaning.

**Test.** The open part's, in [path_probe_test.cc](../../src/protocol/health/path_probe_test.cc), is expected to fail. The others are `ANeighbourThatTellsThePingsApartDrawsOnlyAFewResends` there, `OneClientMachine.CountsAsSilentThoughItFlapsItsWindows` and `Tcp.ConnectionsThatAcknowledgeAByteNowAndThenDrawOnlyTheirAddressesBudget` in `tcp_test.cc`, the `Greedy` tests in `hostile_test.cc`, and `ComparatorTest.RepeatThatAClientDrewWaitsForEarlierAnswersButNotForLaterOnes`.

Found by: outside testing.
