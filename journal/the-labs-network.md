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

The option now steers at the machines' ports of the switch, which moves the bridge too. A pair without storage, on 32 EPYC cores,
with nothing pinned. Each cell has p50 and p99 ms of two runs of 6 s. The host disturbed a third round badly, and it is left out.

| steering | main load | 150,000 requests/s, which the pair couldn't carry |
|---|---|---|
| none | 0.11, 0.38; 0.12, 0.51 | 298, 1,544; 633, 3,154 |
| to two cores | 0.20, 0.71; 0.15, 0.61 | |
| to six cores | 0.19, 0.73; 0.17, 0.52 | 679, 5,067; 1,065, 6,879 |

It saved the backup 0.8 of a core, and made every latency worse. The likely cause is that the steered work lands on cores where a guest or a main loop is running.
