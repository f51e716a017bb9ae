# Bug 135: a new primary called its network full for good

Found by: the simulator, with seeds 1066169394661 and 53330059932172 at `2eee30f`.

**How it showed.** Both replicas heard the clients, and the gateway was 40 ms away. After a switchover or a quick takeover the status said `congested` for good. So joiners were kept out for 4 s, and a client that the backup couldn't reach was never looked for.

**Cause.** The answer to the last primary's request came to the shared MAC address, and the new one took it for the answer to its own. The least round trip is never forgotten, so the true distance passed for a queue.

**Fix.** An answer for the shared MAC address counts only if the request named that. A new primary's first one names its own.

**Cost.** None.

**Test.** `DoesNotTakeTheLastOnesAnswerForAShorterPath` in [gateway_probe_test.cc](../../src/protocol/health/gateway_probe_test.cc).
