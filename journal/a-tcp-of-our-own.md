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

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### TCP's limits and timers

Only MSS, window scaling, [SACK](sack-is-negotiated.md) and timestamps are negotiated, and the last two only on connections that clients open.
Timestamps [serve the clients' timers](a-timer-that-remembers.md), and expose old duplicates in both directions. The guest's timestamp counts the seconds of the service's clock.

The guest's window is [scaled by 64](bugs/290-an-upload-moved-one-small-window-for-each-sync.md). The window's edge can therefore go back by up to 63 bytes, but only for a peer that sends segments of under 512 bytes into a full buffer.

Congestion control is Reno. But once 64 KiB are outstanding to a client that has SACK, [its SACK blocks are acted on](bulk-transfers-on-long-paths.md), and the congestion window grows by a sixteenth in each round trip.
A loss then shrinks that window by 30%, but only if round trips have doubled or over 6% is being lost. So on a full line with a short queue, such a download takes more than its share from Reno and CUBIC.

Each connection has a floor that is always its own, and borrows the rest of its buffers from [two pools](../docs/guests.md#limits). So
[clients that never read](buffers-are-lent-from-pools.md) hold up only themselves. A window that was offered is always honoured.

| buffer | floor | most | once half of the pool is lent |
|---|---|---|---|
| to send | 8 KiB | 256 KiB, or `SO_SNDBUF`. No more than 256 KiB is in flight. On a long path to a client with SACK, both grow to 4 MiB, though a buffer that the server has set stays as it is. All such downloads share a sixteenth of the pool. Once the pair has a backlog they have only the 256 KiB in flight, and together regain 2 MB a second | Only what fits in the client's window can be borrowed |
| to receive | 16 KiB, the first window | 128 KiB, or `SO_RCVBUF`, while the client sends in bulk or the server is behind. The window is at most 64 KiB of that. An upload of over 64 KiB/s, or of over 32 KiB for each ACK where those are slow, gets up to 448 KiB more, or 4 MiB in all on a long path, unless `SO_RCVBUF` is lower than its default | The window grows only when the server reads |
| of a pipe or a Unix socket | 4 KiB | 64 KiB | Only the floor |

On a long path a buffer grows to no more than 140 MB/s times the round trip, and only while under a sixteenth of its pool is lent. By default that sixteenth is 16 MiB, enough for about two transfers at full speed each way. For more, raise the pools.

Once half of a pool is lent, no connection gets more than a 1,024th of what is left. **The floors are outside the pools:** clients can make the guest hold
about 32 KiB for each connection, and a machine holds that twice. So with less than 48 GiB of memory, in the machine or in `abreast`'s control group,
the default of `max_connections` is lower: what a third of that memory holds, or about 5,400 for each GiB. The larger of the two machines decides. If you set it yourself, or the
server leaves less than a third free, keep `max_connections` × 64 KiB within the spare memory of both.

| timer | value |
|---|---|
| retransmission | [The measured round trip](bugs/162-timers-filled-a-thin-line.md), plus 210 ms or four times its deviation. It doubles up to 2 minutes, and stays doubled until a round trip is next measured. After a failure of the pair, or when a client's machine is back from an outage, the timeout is short again at once |
| retransmission, with up to three segments outstanding | Doubles only after four repeats, unless over 500 timers run out in 200 ms. In that case each waits up to 600 ms more, until [something sent later is acknowledged](one-slow-path.md) |
| window probe, SYN | As for retransmission, but doubling only to 1 s; every 5 s after half a minute |
| repeats that a client's own segments or ICMP cause | Each client's address has a budget of 500 segments at once and 1,000 a second, and earns two more for each segment that it acknowledges. They leave after the answers that are waiting |
| repeats by a timer | A connection has six, and earns two back for each whole segment that is acknowledged. Further repeats come from a second such budget for its address |
| SYN-ACKs, and RSTs for no connection | While the pace or the network holds frames back, one leaves for each frame of the open connections. Clients' addresses take turns |
| delayed ACK | 20 to 40 ms |
| idle connection | [Sent nothing, and kept for ever](bugs/160-probes-reset-clients-behind-a-nat.md), unless the server sets `SO_KEEPALIVE`. A link that the server has dialled is probed once after a failure, in case its peer's RST was lost. Those probes begin 2 s later, at 2,500 a second |
| client that acknowledges nothing | Given up after 15 minutes |
| closed by the server | Given up after 15 minutes without progress, or 1 minute without the client's FIN |
| half-open, or dialling | 1 minute. A SYN-ACK is repeated eight times, the last after 31 s |
| TIME_WAIT | 3 s; a new SYN ends it |

### Socket options

[UDP has its own](../docs/names.md#udp). Any other option that is not here is [refused by name](../docs/guests.md#when-a-call-is-refused), and so is `SIGURG`'s `F_SETOWN`.

| option | effect |
|---|---|
| `SO_KEEPALIVE`, `TCP_KEEPIDLE`, `TCP_KEEPINTVL`, `TCP_KEEPCNT`, `SO_LINGER`, `SO_RCVTIMEO`, `SO_SNDTIMEO`, `SO_OOBINLINE`, `SO_REUSEPORT`, `IPV6_V6ONLY`, `IP_BIND_ADDRESS_NO_PORT` | As in Linux. The defaults are 2 hours, 75 s and 9. A silent client gets at least three probes, a second or more apart, so that a failover can't swallow them all |
| `TCP_USER_TIMEOUT`, `TCP_SYNCNT`, `TCP_DEFER_ACCEPT` | As in Linux, but up to 3 s later. While the pair has a backlog, neither these nor keepalives give a peer up in under two minutes |
| `SO_SNDBUF`, `SO_RCVBUF` | They limit the buffer to twice the value, between its floor and 8 MiB. A peek with `MSG_WAITALL` can see no more than the buffer holds |
| `TCP_NOTSENT_LOWAT` | It lowers the send buffer's limit, but not below its floor |
| `SO_REUSEADDR` | As in Linux, but old connections never keep a port from being bound |
| `TCP_NODELAY`, `TCP_CORK`, `TCP_QUICKACK`, `TCP_FASTOPEN`, `SO_PRIORITY`, `SO_BUSY_POLL`, `IP_TOS`, `IPV6_TCLASS`, `IP_TTL`, `IP_FREEBIND` | None. The value can be read back, but packets are neither marked nor delayed |
| `TCP_CONGESTION`, `TCP_MAXSEG` | `TCP_CONGESTION` takes only `reno`. `TCP_MAXSEG` takes nothing below the MSS in use |
| on a Unix socket: `SO_SNDBUF`, `SO_RCVBUF`, `SO_REUSEADDR`, `SO_KEEPALIVE`, `SO_LINGER`, `SO_PRIORITY` | None |

### Injected nondeterminism

| `inject` | each replica draws its own |
|---|---|
| `none` | nothing |
| `stack` | initial sequence numbers, IP IDs, a cut in one segment of 16 (of a small write, only the first time that it is sent), an early ACK for one in 16, timer phases, and a pause of microseconds in one batch of 64 |
| `all` | also the order of the events that each `epoll_wait` returns, and in which threads that are woken run |
