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
