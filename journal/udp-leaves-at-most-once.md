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
