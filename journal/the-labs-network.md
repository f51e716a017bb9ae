# The lab's network: silent faults on a cheap data path

Latency is measured through the lab, so it must add little. Its faults must be silent, or a replica would
learn of them sooner than it could in life. All figures are from a 32-core VM that was also compiling.

## Cuts

Taking a cable down changes the carrier, and a filter on the sender makes its `send` fail. So cuts are
nftables rules on the bridges, in a namespace of their own, and the table exists only while a fault does.
Neighbours are static, so a cut brings no "host unreachable". The `kill`, `pause` and `cut` commands and
their undoing took 53 to 84 ms, of which about 30 is starting Python.

A killed process leaves its kernel behind, still retransmitting FINs. A restart waits for the process to
end, destroys those sockets, and only then lifts the silence.

## Delay

The kernel may lack netem, so delay and loss come from a program between two taps. With a bare server,
19,900 connections and `--client-rtt 2`:

| design | 60,000 requests/s, p50 and p99 ms | 100,000 requests/s |
|---|---|---|
| one thread each way | 52, 201 | 1468, 8020 |
| four each way, on multi-queue taps | 2.2, 2.5 | 2.3, 3.2 |

One thread was expected to do, but a write to a tap runs the receiver's TCP. The price of four is that
order is kept for each connection rather than across them. The link between replicas keeps one lane, and
carried 10 Gbit/s at `--link-rtt 2`. Its measured round trip was 2.46 ms. Polling for the last 150 µs of
each wait, in place of 60, gave 2.40 ms: not worth the processor time.

## Receive packet steering

A send on a veth runs the client's receive path on the sender's core, and steering moves that elsewhere.
The bare server at 60,000 requests/s, p50 and p99 ms for each 4 s run:

| steering | runs |
|---|---|
| none | 0.07, 9.0; 0.80, 15; 6.7, 29; 0.12, 6.6 |
| to one core | 0.12, 18; 0.11, 3.4 |
| to two cores | 4.7, 16 |
| to all 32 | 40, 482; 37, 476 |

All cores was far worse, probably because each packet then wakes an idle virtual processor. One core was
within the noise of none. It is off by default, and `--client-rps` is there to try again.
