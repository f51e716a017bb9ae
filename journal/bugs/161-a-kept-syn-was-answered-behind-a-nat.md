# Bug 161: a client that dialled again through a NAT connected, and was then reset

Found by: outside testing.

**How it showed.** A client lost power, and dialled from the same port through a Linux NAT. It connected, and its first request was reset or hung.

**Cause.** The guest challenged the SYN, kept it, and answered it as soon as the client's RST had ended the old connection. But that RST also closes the NAT's entry, and only another SYN opens one.

**Why the SYN was kept.** When a client's RST and SYN both die with the primary, its repeated SYN is challenged, and Linux then waits a second more. [That took 2.06 s](../fault-tests.md).

| option | verdict |
|---|---|
| Do just as Linux does | Right behind any NAT, but the 2.06 s come back. |
| Keep the SYN only after a failure | A client behind a NAT would then still be reset, only more seldom. |
| Answer with a SYN-ACK beside the old connection | Needs no trust, but the rewriter and the comparator know one connection for each tuple. |
| **Do as Linux does, but after a failure let the SYN's timestamp prove that the old connection is over** | Chosen. No RST is drawn, so the NAT's entry stays open. |

The proof is RFC 6191's, made narrower. The timestamp must be later than the connection's last, by the time that has passed, give or take 2 s. It counts only for 5 s after a failure, and one wrong SYN ends it for that connection.
So a forger who knows the tuple has one guess, with a chance of one in a million. An old duplicate has an earlier timestamp.

**Cost.** A client without timestamps, or whose clock doesn't tick in milliseconds, waits for one more repeat of its SYN when it resets and redials during a failover. The table of kept SYNs, over 1 MiB, is gone.

**Test.** `Redial` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc), and two tests of `Nat` in [test_middleboxes.py](../../tests/system/test_middleboxes.py).
