# Next hops follow ARP, and a frame's source MAC is only a hint

An answer went to the source MAC address of its connection's last frame. When a router failed over while a client waited, the client
had no reason to send, and the answer went to a dead address for good. Behind VRRP the source was never the right address: it is one
router's own, and not the virtual one. All five tests in `test_routers.NextHop` waited in vain at `4a87159`.

Linux has routes and a neighbour table. We had no routes: no kernel has the service's address, an overlay has no addresses at all, and the one router
in a configuration is optional. In the lab it is just one of the clients.

| option | why not |
|---|---|
| Require routes, and drop the source MAC from the input | Every file without them would stop working. |
| Read the kernel's routes | There are none on an overlay or in the lab, and those of a shared interface are for another address. |
| Send all that is not for a neighbour to the probed gateway | Black-holes clients behind any other router, who work today. |
| A route cache, filled from frames | Only the primary hears frames, so the cache would need replicating, and a flood of forged addresses would fill it. |
| **Keep the source MAC in the guest's connection, as a hint** | Chosen. TCP has validated it, the table of connections bounds it, and checkpoints carry it. |

None of the rejected ones was built. [`NextHops`](../src/protocol/egress/next_hops.h) turns the hint into a neighbour's IP address, and the ARP table
turns that into today's MAC address. Configured routes override all guessing.

A guess can be wrong in silence: a VRRP pair that no setting names looks like one plain router. TCP's retransmission is the only sign, so a repeat
goes to the other routers too, which costs that answer 200 ms. It never goes to a mere neighbour, because it holds card data.

The simulator, with clients that change their MAC address, found two kinds of segment that TCP never retransmits: the duplicate ACK and the RST
that answer a client's own retransmission. A replica that had missed the announcement sent those to the old address for ever, in about one run of 1,300. They count as repeats too.
Rarer seeds stalled for 2 s because one repeat brought a unicast probe, the next a broadcast, and only the third arrived. Now the first brings the broadcast, and waits for its answer.

The packet filter had dropped gratuitous ARP, so that a fleet's announcements would not wake every replica. Now a service marks its announcements, in the frame's
padding, once they are a second old, and only those are dropped.

## The rules in 0.3.0

Give the clients' router as `service.gateway`. For a VRRP pair, give the virtual address. No kernel has the service's address, so the
machine's own routes are not used. Each packet goes to the first of these that applies, at the MAC address that ARP last gave for it:

1. The longest match in `service.routes`.
2. The client itself, if it has shown by ARP that it is a neighbour.
3. The gateway, if its MAC address is a virtual one of VRRP, CARP, HSRP or GLBP.
4. The router that the connection's packets came from.

Gratuitous ARP takes effect at once. An entry in use is probed again after 30 s, or after 1 s if packets come from another address, or as soon as TCP has to repeat a segment.
Without a route, a repeated segment also goes to the gateway, and to any virtual router that has announced itself.

An idle client is sent nothing that could end its connection, so a NAT may forget it, as long as that NAT learns it again from the client's next packet.
A frame whose tags only give a priority (VLAN 0) counts as untagged.

Each of the link's connections has a keepalive every second, so no firewall takes it for idle. If one is cut while the others work, the pair makes a new link within about 7 s.

So a rule on the machine keeps nobody from the service: filter on the router, or in the server. `abreast` itself drops the sources that Linux always does:
127.0.0.0/8, 0.0.0.0/8, multicast and broadcast addresses, and the service's own. To the server, the two machines' own addresses are those of any other hosts.

The primary answers a ping of the service's address while it has a lease, up to 1,000 times a second, unless the ping comes in fragments.
