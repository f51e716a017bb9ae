# ICMP's "fragmentation needed" is numbered input, and the path MTU lives in the guest's connection

Behind a hop of 1,400 bytes, an answer of 3,000 never arrived: all that was not TCP was dropped, and so were fragments. The path MTU has to be the same on both
replicas, and to outlast a failover and a resync.

| where to keep it | why not |
|---|---|
| A table by destination in the host, as Linux has | It needs its own replication and its own bound. And only the guest has the lost bytes, so they would wait 200 ms for its timer. |
| A new kind of input record | The batcher, the relay, the rewriter and the link would each need a second case. |
| **A TCP segment with flags that no client may send** | Chosen. Its ACK number is the quoted sequence number, so the rewriter translates it like any other. |

The first two were not built. Each guest checks the quoted byte against what it has in flight (RFC 5927), lowers its MSS, and sends again at once. The MSS is then in the image, so
checkpoints carry it, and in each report, so the comparator cuts by it. The price is one round trip for each new connection that sends a large segment. The MSS never
rises again, which RFC 1191 allows.

lwIP keeps segments as it first cut them. So the comparator cuts retransmissions too, and the congestion window is never less than the first segment, which would otherwise never leave after a timeout.

Fragments are put together before the input is numbered, so a backup never sees one, and a failover loses only what TCP sends again. They wait 2 s and not Linux's 30, because a retransmission has a new IP ID and can't complete the old packet.

## The rules in 0.3.0

ICMP's "fragmentation needed" lowers a connection's segment size at once, if it quotes a byte that is in flight. The size never rises again,
lasts through failovers, and is found afresh for each connection. Below an MTU of 552, packets are left for the router to fragment.

The MTU of a machine's own interface may be changed while the service runs. That machine then cuts its segments to fit, and tells new connections. Below the MTU with which the service started, that costs up to twice the packets.

Fragments are put together if they all come within 2 s. At most 4 MiB of them wait, the oldest go first, and an overlap voids the packet.
