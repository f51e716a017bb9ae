# A timer that remembers an outage

**Problem.** In [the audit](independent-review.md#the-last-audit), the primary was killed 4 s after an outage of 2.3 s had healed, and some clients stalled for 3.6 s.
A client that has repeated a request can't tell which copy the ACK is for. So it takes no measure of the round trip, and keeps the timer that it had backed off to.
If a failover then takes its next request, that long timer is the stall.

## What Linux does

A throwaway script played the server on a TUN device, against Linux 7.3. It ignored one request for the length of an outage, answered it in one of these ways, and
then ignored the next. Each figure is from one run.

| first repeat of the next request, s, after an outage of | 2.3 s | 3.2 s | 6 s | |
|---|---|---|---|---|
| as it was | 1.66 | 3.44 | 3.49 | |
| five duplicate ACKs, as a new primary could send | 1.65 | 3.45 | 3.49 | |
| a window that shuts and opens | 1.64 | 3.47 | 3.50 | |
| SACK permitted | 0.21 | 0.21 | 0.21 | but the second came at 1.88, 1.87 and 3.70 |
| an ICMP "host unreachable" for each repeat (RFC 6069) | 0.44 | 0.21 | 0.42 | but with `IP_RECVERR` the client's socket failed, each time |
| timestamps, echoing the first copy's | 2.81 | 3.82 | 6.85 | worse than none |
| echoing the last repeat's | 0.95 | 0.21 | 3.23 | as luck has it |
| echoing 0 | 1.65 | 3.44 | 3.43 | the same as none |
| echoing the last one plus the time since | 0.21 | 0.21 | 0.21 | a guess at the client's clock |
| acknowledging all but a byte, and echoing the next repeat's | 0.21 | 0.21 | 0.21 | which took 0.8, 3.2 and 0.4 s to come |
| **sending the answer and a keepalive, and echoing the reply's** | **0.21** | **0.21** | **0.21** | which came at once |
| the client sets `TCP_THIN_LINEAR_TIMEOUTS` | 1.66 | 3.45 | 3.27 | no effect here |
| the client sets `TCP_RTO_MAX_MS` to 1,000 | 1.03 | 1.02 | 1.02 | the advice for a client without timestamps, if its kernel has the option |

SACK's one probe covers only a takeover within 200 ms, and telling that a guest is stuck takes 300. ICMP trades a stall for a failed payment. An invented echo is one that
a firewall may drop. Not tried: having the switch flood requests to both replicas, since that shows card data to every port.

## Decision

Negotiate timestamps on the connections that clients open, and never acknowledge with an old one.

- **The guest keeps** whether a connection has them, and the client's latest, so both survive any failover. The comparator adds the option. The echo is not compared.
- **Ours is the constant 1** (until [bug 39f](bugs/39f-old-duplicates-and-sacked-bytes.md))**.** A client drops a segment whose timestamp has gone back, and a constant can't, whichever machine speaks. RFC 7323 wants a clock, but only to time
  round trips and to tell old duplicates, and we did neither before.
- **After 400 ms without service,** for want of a vote or because the guest was stuck, each connection's next ACK waits for a segment that its client has sent since.
  The answer leaves at once, and the client's ACK of it is that segment. If there is no answer, a keepalive asks for one. Once the backlog has been read, those who haven't replied are
  asked twice more. To acknowledge later breaks no rule.
- **When in doubt, echo 0,** which Linux takes for no measure. That is for a client that never replies, for handshakes and repeats meanwhile,
  and for any input that waited over 400 ms. Overload without an outage therefore leaves timers no longer than it did, and adds no packet.

## Measured

A lab with 20,000 connections and 30,000 requests/s, on 12 shared cores. All was cut for about 2.3 s, and `ss` read the clients' timers 3.5 s after that. One run each, but two in the last line.

| | who served afterwards | timers of 1 s or more | longest timer, ms | the outage's own stall, ms |
|---|---|---|---|---|
| before | the primary | 382 | 1,664 | 2,376 |
| before | the backup | 626 | 3,328 | 3,429 |
| now | the primary | 0 | 256 | 2,366 |
| now | the backup | 0 | 212 | 3,233, 3,247 |

[The test](../tests/system/test_backoff.py) has 2,000 connections wait through three kinds of outage, and then kills the primary. Without timestamps, each kind stalled clients for 3.5 s.
With them but without the wait for a fresh one, timers stayed at 3.3 s.

**The cost** is 12 bytes in each packet, and 8 in each report. At 10,000 connections and 30,000 requests/s, in three alternating runs each on a busy machine, p50 was 0.065, 0.065 and 0.087 ms before,
and 0.053, 0.094 and 0.083 after. p99 was 0.48, 0.25 and 0.35, and then 0.22, 0.40 and 0.41. The link carried 31 to 33 MB/s, and then 33. A small cost would be lost in that noise.

## What went wrong

- lwIP answers a SYN in the call that reads its MSS. So the first report gave an MSS with no room for the option, and full packets would have been 12 bytes too long. A unit test caught it.
- The four bytes for the echo made a connection too large for seven to a page. The count of bytes out of order is now worked out when it is needed.
- The first version asked only once, and gave up 0.5 s after the backlog. It passed `main-outage`, on 12 cores, but the failover after the outage stalled someone for 1,635 ms, which is
  a timer that had backed off three times. With 20,000 connections and an outage of 5.6 s, it left 7 timers over 1 s. Replies can be dropped from a full queue, or be due just after the end.
  Asking again left none in two runs, and the longest were 400 and 620 ms: a reply's own wait in the queue counts as a round trip. The table above is of the first version.
- At first each outage began the wait anew. A server that always computes for half a second would then never have had a request acknowledged.

## A second look

Someone who had not written it tried Linux clients through outages of 2.7 s: uploads, shut windows, half requests and half closes, each with an MSS of 88, 536 and the usual.
That was with a pair, with a lone replica, and with a kill just afterwards. None was reset or hung, PAWS dropped nothing, and every timer ended under 210 ms.
With `tcp_tw_reuse` and 200 ports, 1,411 of 1,611 dials reused a port in TIME_WAIT, through a failover, and none failed.

## Still open

- Only Linux was measured. Clients without timestamps are as they were, and so are peers that the server dials, whose few links are usually busy.
- When a backup takes over after an outage, it can't know whether the last ACKs got out. It repeats those answers with no echo, so their clients keep the long timer for one more exchange.
- Requests that queued at a primary which the outage then replaced are lost, and nothing can hurry their repeats. In one run of the audit's `lasting`, a second failover
  1.5 s after the outage took those repeats too, and the requests waited 6.8 s in all. The audit counts that as the outage's.
- **A backlog that takes a second to read leaves timers of about that.** After an outage of 11 s at 30,000 requests/s, two runs left 1,787 and 2,714 of 20,000 timers at 1 s or more, and one and none at 2 s or more.
  The longest were 3.3 and 1.6 s. Before, there were only 31, but 30 of those were over 2 s, and the longest was 13 s. Why the one was missed is not known.
  Ignoring replies that had waited over 400 ms, not 1 s, left 0 and 985, but four of the latter over 2 s, so it was not kept.
- If only our packets are lost for seconds, nothing here notices, and a repeated answer carries an old echo, as any server's would.
- Timestamps let a client with `tcp_tw_reuse` cut TIME_WAIT to a second, trusting PAWS to tell old duplicates. Against a constant it can't. Such a duplicate would have to be over a second late,
  and to fall into the window of a connection whose first sequence number is random.
- Keepalives that ask again don't wait for room to send. With many tens of thousands at once some may be dropped, and those clients keep their long timers.
- A primary that goes alone after an outage sends its answers with the last ACK that it knows its backup to have released, which may be older than the last that was. Any newer one might be new to the client, and
  would leave its timer long. The audit once took 5 such segments for ACKs taken back. The survivor held the bytes, and acknowledged them 31 ms later. The audit now demands that instead.
