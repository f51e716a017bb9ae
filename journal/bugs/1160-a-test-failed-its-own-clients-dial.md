# Bug 1160: a test failed its own client's dial

Found by: CI, on `d9eda699`, which had passed the same gate here.

**How it showed.** In `test_a_pair_without_its_arbiter_pauses_when_it_loses_a_replica`, one dial of 483 got "No route to host". Nothing was reset, and no answer was wrong.

**Cause.** The test's. It looked like [bug 121](121-a-test-raced-the-clients-arp.md), but the clients now ask for 15 s, the pause lasted 6.7 s, and a client that gives up asking fails every dial that waits, not one.
The dial was the 81st of 20 a second. That is the moment at which the test empties the clients' ARP cache.
`ip neighbor flush` goes round until it finds nothing to delete. If a client dials between two rounds, the second deletes the new, unresolved entry, and Linux fails every packet that waits behind it.

Dialling 20 times as often didn't show it in three runs of that test, since the gap between two rounds is so short. With no Abreast at all, and a dial every millisecond, it showed in 4 of 300 flushes.

**Fix.** `make_clients_ask` deletes only entries that have a MAC address. A client whose entry has none is asking already. That way no dial failed in 300 flushes. No test's faults, load, limits or assertions changed.
The one other flush, in the tests of deploys, comes when no client is dialling.

**Test.** `test_a_dial_outlasts_a_pause_however_often_its_client_is_made_to_ask` in [test_faults_silence.py](../../tests/system/test_faults_silence.py) dials between two flushes. It failed 5 times of 5 without the fix, and passed 5 of 5 with it.
