# Checking every answer as it comes

**The problem.** A card's history is spread over all connections and all of the load generator's processes, and
thirty minutes at 60,000 requests/s are 108 million answers. The checker must order them without slowing the senders.

**Options.** Only the last was built; the others fell to arithmetic.

- Keep every record and sort at the end: at 88 bytes each that is 9.5 GB, and a wrong answer shows half an hour late.
- Give each worker cards of its own: cheap, but the busiest card would be reached from one worker's connections only,
  and races between connections are what we want to provoke.
- Workers check what needs no history, and pass records through rings to one checker. Each also publishes a *horizon*,
  before which it has nothing outstanding. Whatever the server applied before an answer was sent before that answer
  came, so an answer behind every horizon can be checked in its card's order and forgotten.

**Measured,** against the bare authorizer on loopback, on a shared 32-core VM, one run each:

| load | result |
|---|---|
| 150,000 requests/s for 45 s, 30 connections, 100,000 cards | The checker used 10% of a core. It held 108 MB after 10 s and 115 MB after 30 s and 40 s, of which the six rings are 100 MB. |
| 300,000 requests/s for 3 s, 48 connections, 12 workers | All checked. Send lag: p99 0.031 ms, at most 0.95 ms. |
| 100,000 connections at 10,000 requests/s, 7 workers, through seven relay processes | All answered the closing echo. Send lag: p99 0.059 ms. |
| 60,000 requests/s, 18,000 connections, spinning for the last 100 µs before a send | Send lag p99 0.061 ms, latency p50 0.127 ms. |
| the same, sleeping until the send with a timer slack of 1 ns | Send lag p99 0.114 ms, latency p50 0.193 ms. |

So workers spin by default, but only where there are cores to spare.

**What surprised us.**

- The bare server is a noisy yardstick here. At 60,000 requests/s on 18,000 connections, nearly all of its time is in
  the kernel. Its p99 was 3.9 and 4.2 ms with 16,777,216 cards, and 0.35 ms a few minutes later with 4,000,000, while the
  send lag's p99 stayed under 0.12 ms. The 45 s run above shared the machine with a build and stalled for 526 ms, with a
  send lag of at most 12 ms. Neither cause was tracked down. Read the send lag before blaming either side.
- In one run with 3,939 redials from the same port against kernel TCP, one wait of 1,008 ms came before the measured
  part. That is the time of a resent SYN, so runs with heavy redialing may show such a stall with no fault at all.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### `build/abreast-load`

```
abreast-load --server 198.18.0.100:8583 --source 198.18.0.1,198.18.0.2,198.18.0.3 \
             --cards 100000 --connections 2000 --rate 5000 --hw-share 0.001 --duration 20
```

Times are in seconds unless their name says otherwise. Shares run from 0 to 1.

| option | default | meaning |
|---|---|---|
| `--server ADDRESS[:PORT]` | `127.0.0.1:8583` | |
| `--source A,B,...` | any | Source addresses, used in turn. Each gives 50,000 ports. |
| `--cards N`, `--first-card I` | required, 0 | Uses cards I to I+N-1, which must exist. |
| `--opening-inquiries` | off | Starts by asking for the state of all N cards. Without it they must be fresh. |
| `--ledger FILE` | none | Starts from the cards' state in this file, if it exists, and leaves their state there. So runs can follow each other on one server without opening inquiries, which are slow for millions of cards. |
| `--connections N` | 100 | Opened before the load starts, and kept. |
| `--connect-rate N` | 10000 | Connects a second while they are opened. |
| `--rate N` | 1000 | Requests a second: open loop, Poisson arrivals. |
| `--rate-step N`, `--step-every S` | 0, 3 | Raises the rate by N after every S of the measured part. |
| `--warm-up S` | 1 | Load that is checked but not timed. |
| `--duration S` | 10 | The measured part. 0: until SIGTERM or SIGINT. Either signal ends any run normally, with all its checks. |
| `--card-skew X`, `--connection-skew X` | 0.99, 0.8 | Zipf exponents. 0 is uniform. Busy cards are scattered over the range. |
| `--seed N` | fresh | |
| `--hw-share X` | 0 | The share of all requests that are purchases with 48=`HW`. |
| `--hw-from S`, `--hw-until S` | always | Only in this span, counted from the start of the measured part. |
| `--hw-on S`, `--hw-off S` | always on | Only in bursts, the first at `--hw-from`. |
| `--hw-calm-share X` | 0 | Their share outside that span and those bursts, on any card. |
| `--hw-cards N` | any card | Only on the N busiest cards. |
| `--pipelined-share X` | 0 | This share of the requests goes four to a write. The four are due together, and the mean rate stays the same. |
| `--split-share X` | 0 | This share of the writes is cut at a random byte, and leaves as two segments, one straight after the other. |
| `--large-share X` | 0 | This share of the requests is 3 KB longer, and so takes three segments. |
| `--trickle N` | 0 | Further connections a second, opened throughout the run. Each sends a purchase at once, and is kept. |
| `--redial-share X`, `--redial-every S` | 0, 2 | This share of the connections waits for its answers, closes and dials again, once in every period. |
| `--redial-rst-share X` | 0.5 | The share of those that close by RST and dial from the same port. The rest close by FIN, and try the same port before another. |
| `--workers N` | enough | Processes: by default one for each 15,000 connections or 25,000 requests/s. |
| `--spin-us N` | 100, or 0 with few cores | A worker stops sleeping this long before a send is due. |
| `--patience S` | 30 | A request that waits longer is unanswered, and its connection is given up. |
| `--max-stall-ms N` | none | Fails the run if `longest_stall_ms` is above it. |
| `--clock-tolerance S` | 2 | How far field 7 may lie outside the time from send to answer. If the client's own clock is stepped, either side of the step is right for this long. |
| `--timeline FILE` | none | Writes latency over time, as below. |
| `--histograms` | off | Fills the timeline's last column. |
| `--each-second` | off | Adds `seconds` to the result. |

### What it sends

85% of requests are ordinary purchases, 5% refunds, 5% inquiries and 3% echoes. The other 2% are meant to be declined, or
have a mistyped card number. A fifth of purchases and refunds carry chip data, and a quarter of the connections always
send the second bitmap.

After the load it inquires of every card that it touched, sends an echo on every connection, and closes each by FIN.

### What it checks

| of | that |
|---|---|
| each answer | It comes in its connection's order, has exactly the fields that it should, echoes its request, and has a plausible field 7. |
| each connection | The server never resets or closes it, and sends nothing that was not asked for, up to its FIN. |
| each card, across all workers | Sequence numbers have no gap and no repeat. Each decision and balance follows from the one before. An inquiry shows the balance and digest of its sequence number. |
| real time | A request that was sent after another's answer came is not ordered before it. |
| the survivor | The closing inquiry of each card shows a digest of exactly the approval codes that clients were given. |

An answer is forgotten once it is checked. Memory is 5 bytes for each card in the range, 48 more for each that is touched,
and 16 MiB for each worker, plus what is outstanding.

### Limits

- A process can open only so many files. A worker that is full takes no more `--trickle` connections.
- Source ports come from 10000 to 59999. A close by FIN keeps its port in TIME_WAIT for a minute, unless the server
  speaks TCP timestamps and `net.ipv4.tcp_tw_reuse` is 1. For heavy redialing, give more addresses, raise
  `--redial-rst-share`, or lower `net.ipv4.tcp_max_tw_buckets` in the clients' namespace.
- A request avoids connections that are redialing, so a slow redial shows in `longest_stall_ms`, not in the percentiles.

### Progress

```
starting seed=8113262 workers=1 pid=4711
connected connections=2000
measuring unix_ms=1700000000000
progress seconds=1 answered=9985 connections=2000 wrong=0 resets=0 unanswered=0 max_ms=0.412 redials=0
closing
```

`progress` comes once a second. Wait for `measuring` before injecting a fault. Each of the first few failures is
also printed when it is found, as `problem TEXT`.

### Result

```json
{"ok": true, "seed": 8113262, "workers": 1,
 "wrong": 0, "resets": 0, "unanswered": 0, "connect_failures": 0, "problems": [],
 "answered": 141230, "measured": 100112, "hw_answered": 104, "rate": 5005.6, "duration_s": 20.0,
 "measured_from_unix_ms": 1700000000000,
 "p50_ms": 0.05, "p99_ms": 0.21, "p999_ms": 1.3, "max_ms": 212.0,
 "from_first_request": {"p50_ms": 0.05, "p99_ms": 0.22, "p999_ms": 1.3, "max_ms": 212.0},
 "longest_stall_ms": 212.0, "longest_stall_unix_ms": 1700000007310, "longest_setup_stall_ms": 0.9,
 "send_lag_p99_ms": 0.01, "send_lag_max_ms": 0.3,
 "connections_opened": 2000, "redials": 0, "same_port_redials": 0,
 "closing_echoes": 2000, "cards_touched": 34100, "cards_verified": 34100}
```

- The percentiles, `measured` and `rate` cover the requests of the measured part. Latency runs from the
  *intended* send time. `send_lag` is how much of it was the generator's own lateness.
- `from_first_request` covers the warm-up too. `seconds` is a list of the same four figures, each with its `second`, which counts from 0 at the start of the warm-up. A second in which no request was due is left out.
- `longest_stall_ms` is the longest that any one request, connect or close waited, from the start of the measured part
  to the end of the closing checks. That wait began at `longest_stall_unix_ms`. Earlier waits are in
  `longest_setup_stall_ms`.
- `resets` counts established connections that the server reset or closed. `closing_echoes` counts the connections that
  answered an echo at the end, which every one must.

The timeline is CSV, with a row for each 100 ms of the wall clock in the measured part. A request belongs to the row
in which it was meant to be sent, so a fault's stall is the largest `max_ms` or `connect_max_ms` in the rows around it.

```
unix_ms,count,p50_ms,p99_ms,max_ms,connect_max_ms,answers,histogram
```

`answers` alone counts by when the answer came. `histogram` is a list of `MS:COUNT` with spaces between, from which the
percentiles of any span of rows can be worked out, to within 1%.
