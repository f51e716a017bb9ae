# A long period breaks the 2 s promise

`abreast check` allowed up to 700 ms between checkpoints, like any other wait: with a call to etcd, that holds output for 1 s.
Reading the limits again showed that each was judged alone. But a request can wait for a checkpoint and then meet a failover.

Tried in a lab, with the primary's guest frozen and about the longest `guest_timeout_ms` allowed. Each figure is one run's longest stall.

| setting | `guest_timeout_ms` | longest stall, s |
|---|---|---|
| periodic, 700 ms | 1000 | 2.88, 2.89, 2.91, 4.34 |
| periodic, 80 ms | 920 | 2.02, 2.04, 2.09, 2.11 |
| periodic, 50 ms | 950 | 1.80 to 1.91, in eight runs |
| lockstep with half the answers differing, spaced 700 ms | 1000 | 1.76, 1.81, 1.97, 2.14 |
| the same, spaced 50 ms | 950 | 1.53, 1.54, 1.55, 1.58 |

Adding the wait to the timeouts is not enough. An ACK is held too, so clients take the wait for part of the round trip and lengthen their
200 ms timer by it. The third resend comes after seven times that. By this sum 80 ms should just have done, and it didn't.

So both settings are now at most 50 ms, and a period also counts towards the time to take over. A distant client's own round trip
lengthens its timer in the same way, which no check can know of.
