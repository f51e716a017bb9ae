# Bug 160: one failure reset every idle client that a NAT had forgotten

Found by: outside testing.

**How it showed.** Ten tills sat idle behind a Linux NAT that had dropped their entries. With a bare server each till's next request makes its entry anew. After one failure of the pair, all ten were reset.
One other client that vanished did the same, and so did ten idle minutes.

**Cause.** The pair sent idle clients packets that Linux would not send. The NAT had nobody to give them to, and answered with a RST, which the guest believed. There were five sources.

| source | now |
|---|---|
| The roll call after a failure, which looks for [RSTs that died with the primary](98-a-peers-reset-died-with-the-primary.md) | It calls only peers that the server has dialled. |
| A probe after ten idle minutes, even without `SO_KEEPALIVE` | There is none. |
| `SO_KEEPALIVE`'s default of ten minutes | It is Linux's two hours. |
| At each failure, an ACK for any client whose window had once narrowed and reopened | Only if that was within the last 2 s. |
| The backup's keepalives, which [ask whether any client hears it](../some-client-must-hear-the-backup.md) | They carry an ACK that is two bytes old. |

**The rule** is that only the side which opened a connection can break a silence safely. A NAT learns a connection again from that side, so the roll call costs a dialled link nothing that its next request would not.

The backup's question is the one exception, and so is made harmless. A RST takes its number from the ACK that it answers. With an old ACK that number is below the window, and the guest drops the RST. A living client answers as before, since it
looks at the sequence number first. The primary counts such a RST as a reply, because it shows that the backup is heard.

| not chosen | why |
|---|---|
| Call only clients that spoke lately | A NAT that restarts forgets those too. Ending a living connection is worse than keeping a dead one. |
| Call all, and distrust the RST | A NAT's RST can't be told from a client's, so the call would learn nothing. |
| The primary drops RSTs while the backup asks | It would drop true ones too, and a failover between question and answer would lose the knowledge. |
| The backup asks by ping, or not at all | Many clients answer no ping. In a quiet service one vanished client would then cast doubt on the backup. |

**Cost.** A client that vanishes while idle, or whose RST dies with the primary, keeps its connection until the server writes, probes or times out, as on Linux. A server that relied on the pair's 15 minutes needs `SO_KEEPALIVE`.
The audit and the simulator's oracle had to learn that a question's ACK is old by exactly two.

**Test.** `Nat` in [test_middleboxes.py](../../tests/system/test_middleboxes.py), and `ThatIsIdleIsSentNothingWhateverFailsAndHoweverLongItWaits` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc). The simulator catches `question_can_reset`.
