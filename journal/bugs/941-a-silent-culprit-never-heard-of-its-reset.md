# Bug 941: a silent culprit never heard of its reset

Found by: one failure of `test_a_client_whose_handshake_crashes_the_server_is_reset`.

**How it showed.** The log had the conviction, and the client, which had sent no byte, was still waiting 30 s later.

**Cause.** The client's RST is the guest's answer to a stranger's ACK, so nothing remembers it. When the pair changes, what has not left is dropped, and the guest sends again only what it knows of. In that run a joiner's first cut came within 60 ms of the conviction. There is no capture, so that it fell just there is inferred.

**First fix.** For two minutes, the machine that convicted gave that ACK again whenever it had the guest send everything again. To TCP it is a late duplicate. That left two ways.

| way | how it showed | fix |
|---|---|---|
| The culprit has received more since its request. The RST has the number of the request's ACK, and the client ignores one from before its window. | 2 of about 25,000 fresh seeds with crashing requests, in which the clients never finished. The ACKs that would have drawn a later RST were queued on a machine that crashed again. | The guest is also given an ACK for all that the server has written. The client takes that RST, or answers it with an ACK, which draws the right one. |
| The primary fails just then. | By reading. | Partners already told each other of convictions. A conviction now has all that those ACKs need, and either machine makes them from it. |

**What is left** is what a single server has too. The reset can be lost in the network with no failure after it, or with the only machine that knows of it. And a client that has not read may have no window for all that was written, and hears once it reads or sends.

**Tests.** `test_a_silent_culprit_is_sent_its_reset_again_when_the_pair_changes` and the next in [test_crashes.py](../../tests/system/test_crashes.py), in which a filter loses the first RST. `culprit_has_received_more` in [scripted_test.cc](../../tests/sim/scripted_test.cc) has the two seeds.
