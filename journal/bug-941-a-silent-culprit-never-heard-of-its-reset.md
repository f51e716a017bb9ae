# Bug 941: a silent culprit never heard of its reset

Found by: one failure of `test_a_client_whose_handshake_crashes_the_server_is_reset`.

**How it showed.** The log had the conviction, and the client, which had sent no byte, was still waiting 30 s later.

**Cause.** The client's RST is the guest's answer to a stranger's ACK, so nothing remembers it. When the pair changes, what has not left is dropped, and the guest sends again only what it knows of. In that run a joiner's first cut came within 60 ms of the conviction. There is no capture, so that it fell just there is inferred.

**Fix.** For two minutes, the machine that convicted gives that ACK again whenever it has the guest send everything again. To TCP it is a late duplicate. A failover in that very moment still leaves the culprit to find out when it next sends.

**Test.** `test_a_silent_culprit_is_sent_its_reset_again_when_the_pair_changes` in [test_crashes.py](../tests/system/test_crashes.py), in which a filter loses the first RST.
