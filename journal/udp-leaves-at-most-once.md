# UDP leaves at most once, and the runtime repeats DNS's queries

## The problem

In a trial of 14 servers as they are shipped, five were stopped first by DNS, since a guest had no UDP. StatsD failed too, Java's JMX agent ended the JVM because the host's name
didn't resolve, and neither Java nor Node could list interfaces.

## How a name is looked up

| option | verdict |
|---|---|
| Make resolvers use TCP, by `options use-vc` | It had worked for Java, Node and Python, but not for PgBouncer. It does nothing for StatsD. |
| Replace `getaddrinfo`, and let the primary's host answer | Not built. It would reach 127.0.0.53, but c-ares, HAProxy and Netty never call it. |
| Give the guest UDP | Chosen. |

Its price is that a name server on the machine's loopback is out of reach. So `outbound.name_servers` replaces the servers in the copy of `/etc/resolv.conf` that the guest reads.

## How a datagram travels

Input queues, both codecs, the gate, the detour and the relay all take TCP segments. A second kind of packet would have touched each, and the main path with them. So between `Ingress` and `Egress` a datagram is a segment with flags
that TCP never has, as ICMP's errors already were. The main path gains a few comparisons of one byte. The price is 12 bytes off the largest datagram.

## What is compared

A datagram has no place in a stream. `Datagrams` pairs equal ones in any order, since threads that share a StatsD socket race, and releases them in the primary's order, since a gauge depends on it.
One that only the backup has made asks for no checkpoint: nothing waits for it, and to that guest the network has lost it.

## At a failure

Nobody knows which of the last datagrams had left the machine that failed. TCP sends everything again, and the receiver drops the repeats. StatsD would count them.

| option | a counter | a lookup that a failure catches |
|---|---|---|
| At least once | counts some payments twice | goes on at once |
| At most once | misses some, as UDP allows | waits 5 s in glibc, which breaks P3 for the client behind it |
| At most once, but the runtime repeats open queries to port 53 | misses some | goes on at once |

We chose the last. The primary's comparator follows its own streams so that it can release alone later, and would have sent the backup's last datagrams again. It is now given none while a backup releases.
The planted bug `datagram_sent_again` is that mistake.

## Dialling itself

Looping packets back through the guest's TCP would have been exact. But twins cut segments differently on purpose, and the host would have had to ignore those connections in every report. So the two ends are joined as a pipe's are.

## Through every single fault

`./run audit names-all` has 23 faults for each gateway, and moves the issuer after each. These runs shared 32 cores with builds, at a load of 60 to 120. In all of them no connection was reset, the issuer saw each payment once, and every move was followed.

| gateway | payments | faults with a wait of over 2 s |
|---|---|---|
| HAProxy | 5,396 | none |
| Node | 7,806 | none |
| PgBouncer | 9,669 | none |
| Java | 3,782, of which StatsD counted 3,735 | the first three: 2.5, 2.4 and 3.2 s |
| Java, with overlapped checkpoints | 4,805, of which StatsD counted 4,765 | the first two: 2.5 and 3.7 s |

So Java's trial failed twice. Its payments may take two TLS handshakes, in a JVM that has yet to compile them, and each round trip waits for the disks. On that crowded machine such waits reached 2.5 s between the faults too.

## A wrong guess

We thought that PgBouncer follows a name after `dns_max_ttl`. It asks only when it opens a link, so the example sets `server_lifetime`.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### UDP

A datagram is output. It leaves, from the service's address, when both replicas have made it or a checkpoint covers it. With [storage](../docs/storage.md) it also waits for the disks.
A datagram that differs between the twins is a miscompare, and later datagrams wait behind it. Twins may send the same ones in different orders.

**Each datagram leaves or arrives at most once.** Datagrams that are under way when a replica fails or joins are lost. With `service.both_hear`, so are those that arrive during a switchover, and the two machines' copies of a datagram must come within 5 s of each other. When a backup dies, so is every datagram from its death until it is put out. So send money over TCP.

| matter | behaviour |
|---|---|
| who is heard | Only peers in `outbound.allow`, from an allowed port. So a guest is no UDP server for clients at large. A closed port draws no ICMP. |
| other destinations | `connect` succeeds, since it sends nothing. Sending gives `ENETUNREACH`, and is [named as refused](../docs/guests.md#when-a-call-is-refused). There is no multicast, broadcast or IPv6. |
| size | Up to 65,495 bytes, 12 fewer than in Linux. Fragments work both ways. |
| rate | All sockets share about 60 MB/s, and each datagram counts 256 bytes more. After a burst of 2 MB, a send waits or gives `EAGAIN`. |
| errors | ICMP errors reach a socket that is connected or has `IP_RECVERR`, but `MSG_ERRQUEUE` finds none. |
| options | `SO_RCVBUF`, the timeouts, `SO_REUSEADDR`, `SO_REUSEPORT` and `IPV6_V6ONLY` act. Of sockets that share a port, the last gets everything. [Some others](../src/guest/network/udp_options.cc) can be set and read back. Control messages and `MSG_MORE` are refused. |
| unread datagrams | They borrow from [`receive_buffers`](../docs/guests.md#limits). |
| [a deploy](../docs/operating.md#deploying-a-new-build) | No UDP socket passes to the next build. No datagram comes or goes until that build is ready, so the server must listen before it waits for a name. |

libc's `syslog()` writes to `/dev/log`, which is another program's socket and so is refused. Have the server log by UDP, or to a file in `guest.logs`.

### The server's own addresses

On every machine, `getifaddrs`, netlink and the `SIOCGIF` ioctls show the same two interfaces. Netlink lists no routes.

| interface | addresses |
|---|---|
| `lo` | 127.0.0.1/8 and ::1 |
| `eth0` | the service's, as a /32 |

The server can dial those addresses, and send UDP to them, whatever `outbound.allow` says. **They lead only to the server itself,** never to another program on the machine. A port that the server hasn't opened gives `ECONNREFUSED`, and is named as refused.
A connection from the server to itself is made at once, holds 64 KiB each way, and counts towards the [limits](../docs/guests.md#limits) of Unix sockets.
