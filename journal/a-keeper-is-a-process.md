# A keeper is a process, and seats keep lines open

Seats and tails are rules without I/O. This is how they reach a real network, and how a machine that runs no guest is set up.

## The problem

A vote and a tail's first commit both lie in a failover's way. In bug 1150 a TLS handshake on crowded cores was enough to lose a race there, so neither may wait for one.
And the default keeper stands on etcd's machine, which often has no route to the replicas' link: that may be a cable between two machines.

## Lines

| question | options | chosen, and why |
|---|---|---|
| Who dials? | The lower address; the sender; both | Both, and a line works both ways. A rule by addresses fails when only one end has a route, which is the usual case for a keeper. The oldest line carries the messages, so a second one breaks no order. |
| When is a line dead? | Keepalives of our own; the kernel's count of retransmissions | The kernel's. With keepalives, a keeper whose thread waits for a slow disk, or a replica that is paused, would lose its lines just when they are needed, and a tail would start again. The kernel acknowledges for a busy process. |
| What becomes of a stalled line? | Close it and dial; dial and then close | The second. After a short cut the old line recovers by its own retransmission, sooner than a handshake could end. |
| One connection or two? | | Two. A vote behind 32 MiB of tail would wait for 270 ms at 1 Gbit/s. |
| Which thread? | | Votes go by the main loop, so that they vouch for it as heartbeats do. Tails have a thread, which the broker hands its connections directly. |

The first draft gave each line an identity, an event for its end, and a way to stop reading it. The tail's ends turned out to number their messages and keep a window of their own, so all three were deleted.

## The keeper's process

It is the same `Node`, so the simulator runs the real thing. Making the guest and the packet port optional in `RealEnvironment` would have put a test before about forty calls. So what every seat has is
`SeatEnvironment`, and `KeeperEnvironment` throws on the rest. A keeper gives up the unit's capabilities but the one by which it reads its key.

By default it keeps at most half of its disk, or of its memory: on etcd's machine, a full disk would stop the arbiter too.

Replicas now need the storage key without storage too. A key that the pair draws for itself would need no setting, but would end with the pair, and then a keeper's whole log could bring nothing back.

A primary without storage used to give up its shadow when memory ran short, and serve alone. A keeper's commits are made from the shadow, so that way out is gone, as it already was with storage.

## Fleets

| option | against it |
|---|---|
| A spare's warm copy holds the seat | A fleet may have no spare, and the spare that fills a place stops being a third host. |
| Every machine keeps for some services, chosen by a hash | Each would have to read every record and every machine's presence. A fleet reads only the registry, which is empty while all is well. |
| **A service's file names its keeper,** as a pair's does | It takes a machine, though etcd's will do. |

So the address is `service.keeper` and no key of the link's. A fleet's keeper runs one loop, thread and port for each service that names it.

## The lab

`k` is only on the arbiter's network, so every test has a keeper that can't call the replicas. It is not among the status's `machines`, since scripts take each of those to have a guest.
