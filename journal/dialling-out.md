# The guest names the connections that it dials

**Problem.** A gateway opens links to issuers. All that makes a client's connection safe starts from its SYN: the proxy
names the connection, both guests are told the name, and the number on the wire is a keyed hash of it. A dialled connection
starts in the guests, before the proxy knows of it, and the twins may not even dial the same things.

**Options for the name and the port.** Not measured.

1. *The guest asks the proxy,* which answers in a later batch. Every dial waits a batch longer, and the requests themselves
   need comparing, which is the same problem again.
2. *Derive them from the client that was last read.* Twins that serve two clients in either order would agree. But
   event-driven servers often dial after reading from someone else, or from nobody, and would then differ needlessly.
3. *Count dials in the image,* for each destination.

**Chosen: 3.** Twins agree in whatever order they dial different issuers. Two dials to one issuer in different orders have
equal SYNs and different requests, which is an ordinary mismatch. Drifted twins can give one name to two tuples; the comparator
treats that as a mismatch too, and only the primary's is released. A released SYN was made by the backup or is in its
checkpoint, so no failover can take the count back to before it, and a port comes round only after 32,767 others.

The comparator needed one new idea: a side's ACK is 0 until it has had the SYN-ACK. The lesser of two ACKs then says
nothing until both have, with no further state.

**The next hop** is found by the primary alone, by ARP, and only for the SYN. After that, packets go back to where the peer's
came from, as for clients. So a promoted replica needs no ARP before it carries on. A peer that only answers would never show
that its router had changed, so the third retransmission asks again.

**What went wrong, or was nearly missed.**

- Initial numbers are hashed, so they don't rise from one life of a tuple to the next, and an issuer in TIME_WAIT may answer
  a SYN with an old ACK. The RST that clears it belongs to no stream, yet needs the dial's offset. With that record's flag
  ignored, the simulator fails on its third seed. Against Linux, 45,000 links that the issuer closed first went round the ports
  within its TIME_WAIT. The slowest group of 50 took 26 ms in the first lap and 59 ms in the second.
- A promoted guest can send its SYN again and get the old one's answer in the same batch. The comparator would have made
  a SYN-ACK of the two. Only a unit test holds this: the simulator's issuer shrugs it off.
- lwIP dials from one less than the number that it is given, unlike when it answers.
- nginx puts a socket in its epoll before `connect`, so the connection must take over the socket's watches.
- The test that stops handshakes half way first dropped SYN-ACKs in the issuer's own output hook, and a link was reset. The
  cause seems to be that Linux forgets a handshake whose SYN-ACK it can't send. With the same drops in the switch, all survive.
- The simulated guest evicted whichever connection in TIME_WAIT came first in its table. With links there were enough for twins
  to evict different ones, and one run in 3,000 forced a checkpoint for it. It now evicts the oldest. The real guest evicts none.

**Evidence.** 20,000 fresh seeds passed, with 231,817 links. A takeover caught 1,564 in their handshakes, twins gave one name to
different dials 11,994 times, and 10,763 earlier lives were reset. nginx and HAProxy each carried over 8,000 links
through five failovers at `--inject all` with no wrong or missing answer; nginx without a miscompare. HAProxy, which
dials in the order in which it reads, had up to 47 checkpoints in each 2 s; its run also had 0.5% loss and a 5 ms link.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Connections that the server opens

`connect` works as in Linux, blocking or not, to the addresses in [`outbound.allow`](../docs/configuration.md). Any other gives
`ENETUNREACH`. The peer sees the service's address, and the link has every promise that a client's connection has: it
outlives failovers, even in its handshake, and each byte arrives once. [nginx](../examples/nginx/gateway.conf) and
[HAProxy](../examples/haproxy/gateway.cfg) have ready configurations as gateways.

- Links leave by `service.interface`. The peer, or the router towards it, must follow gratuitous ARP, as clients must.
- To find a peer by name, see [names and UDP](../docs/names.md).
- The guest can't dial [other programs on its machine's loopback](../docs/names.md#the-servers-own-addresses), a multicast or a broadcast. A peer that doesn't answer ARP gives `ETIMEDOUT`, not `EHOSTUNREACH`.
- Ports run from 32768 to 65535, in turn for each destination. A link counts towards `max_connections`.
- A port can come round while the peer is still in TIME_WAIT. [The new link's numbers start higher](dial-numbers-rise.md), so the peer takes it.
- `outbound.allow` is each machine's own, so it can be changed one machine at a time. While the two lists differ, the primary's holds.
- A peer's answer waits for both replicas, like a client's request, so a request through a gateway is compared twice.
