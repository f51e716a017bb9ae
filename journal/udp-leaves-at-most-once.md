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

## A wrong guess

We thought that PgBouncer follows a name after `dns_max_ttl`. It asks only when it opens a link, so the example sets `server_lifetime`.
