# A TCP of our own, in place of lwIP

**Problem.** lwIP's variables are the process's, so only one connection could be worked on at a time, whatever [`Stack`](../src/guest/tcp/stack.h) held. And little of lwIP was still in use.
The table, the buffers, the timers, the round trip, the checks of RFC 5961, SACK and timestamps were already ours. 750 lines drove lwIP and mended its faults, and a script turned Debian's shared library into assembly.

| option | |
|---|---|
| A copy of lwIP's data for each stack | Not built. The embedded code finds its data by distance, so each stack would need its own copy of the code as well. |
| A fast path of ours, with lwIP behind it | Not built. Two implementations of one protocol would have to agree, and lwIP's block of 296 bytes would stay. |
| Write what was left | **Chosen.** It is about as long as the code that drove lwIP. |

**What was written.** [The handshake](../src/guest/tcp/handshake.h), [what an arriving segment does](../src/guest/tcp/arrival.h), [sending](../src/guest/tcp/transmit.h), Reno, and the two queues of segments.
The retransmission queue keeps segments, as Linux does, and not bare bytes, as BSD does. The host passes a repeat on as it comes, so a repeat must keep a small write whole. The budgets for repeats count segments too.

**Checked against lwIP.** 113 tests of the guest were run with both runtimes, with injection off, and each of their 1.35 million packets was compared by a hash of its record. 106 tests gave the same packets in the same batches.
In the other seven the first difference was as follows. What came after it was not compared.

| tests | first difference |
|---|---|
| 4 | After a second timeout, lwIP forgot how much had been in flight, and grew its window by two segments for each ACK. Ours grows by one until the loss is made good, as RFC 3465 asks. |
| 1 | A client's FIN took a byte of lwIP's window, and takes none of ours. |
| 1 | A SYN-ACK's record differed, in a test that gives absurd values of the MSS. lwIP took 0 for 1,460, and answered before a tiny one was raised. |
| 1 | The number of a batch, which depends on the real clock in that test. |

**Guessed wrongly.** The first version repeated a segment as soon as a partial ACK came, as RFC 6582 says. A test with a round trip of 5 s then sent every byte twice. A needless fast retransmission had begun a recovery, and each sound ACK that followed counted as partial.
The old code had escaped that by accident: its repeat waited for the end of the batch, by when the next ACK had cancelled it. That wait is now on purpose. ACKs that come in separate batches still draw those repeats, as they did before. Reading the client's SACK blocks would end that.
