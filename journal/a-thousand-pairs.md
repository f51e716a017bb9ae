# Fifty pairs, and a thousand

**Problem.** What grows with the number of pairs, and what grows with its square? Measured with 50 idle pairs, five spares
and three etcd members of two threads each, on 20 cores that other work also kept busy. Each figure is one run of 6 s.

## What fifty pairs showed

| | at first | now |
|---|---|---|
| frames a second on the clients' network | 552,000 | 36,000 |
| cores for 100 replicas, less guests and stewards | 6.6 | 2.1 |
| memory | 30 GiB | 18 GiB |

The surprise was not etcd but **ARP**. Each replica asked after the witness by broadcast, every 15 ms, and each of those
woke every other: ten pairs made 26,000 frames a second, and five times as many made 21 times as much. Probes now go to the
witness's own MAC address while it answers, and the socket's filter drops questions about other addresses. The memory was
the receive ring, 128 MiB however small the service. It now follows `max_connections`. Most of the rest is the
authorizer's journal and its shadow.

**etcd.** Each machine writes the record and its own status once every `touch_ms`.

| `touch_ms` | writes a second | etcd's cores | one more write, p50 and p99 ms |
|---|---|---|---|
| 250, as for a lone pair | 737 | 2.4 | 3.0, 13.5 |
| 2000, a fleet's default | 102 | 0.5 | 2.1, 3.4 |
| 100, with all machines on the first member | 1,574 | 1.7 | 43, 162 |
| 100, spread over the members | 1,957 | 3.8 | 3.8, 12.7 |

At 250 ms a thousand pairs would ask for 15,000 writes a second. A protected pair needs none of them in order to serve: they
only narrow the window in which a rollback goes unnoticed. So a fleet has 2 s. And every client stayed with the first member
in its list, which saturated alone. A takeover needs two writes in a row, so that would have added 0.1 to 0.3 s to it.
Each machine now starts at a member that follows from its name.

Ten pairs at 2,000 requests/s each lost a primary, three times. Its clients stalled for 213 to 217 ms, and it was protected
after 1.2 to 1.3 s. The others' p99 was 2.4, 2.1 and 2.5 ms before, and 1.8, 1.7 and 2.9 ms meanwhile.

## A thousand, on paper

With 100 spares, and in the order in which they would hurt:

1. **One Ethernet segment.** Each primary announces its address five times a second, to all. That is 5,000 frames a
   second into each of 2,100 ports, ten million in all, and a VXLAN's sender makes those copies itself. The witness gets
   100,000 probes a second (100 a pair, from the 36,000 above), where routers limit ARP to far fewer. Probes that go
   unanswered turn back into broadcasts. So use segments of about 50 pairs, each with its own router. They can share etcd,
   and a spare serves the segments whose files it has. Or leave the witness out.
2. **etcd's writes:** 2,040 a second, which is the table's last row. That works, on about four cores, but leaves little for
   a bad day. `touch_ms = 10000` makes it 410, and a dead machine then takes 15 s to show in the status. Its replacement is
   no slower. At about 300 bytes a write, 2,040 a second fill etcd's 2 GiB in an hour unless it compacts.
3. **Many failures at once.** Losing 100 machines leaves 100 lone primaries. Each writes ten times a second for its vote and
   four for its offer, and each claimant four: 1,800 more writes a second, and 2,000 small reads. A lone primary falls
   silent if none of its writes gets through for 750 ms, so this is the load to size etcd for. The spares that are still
   looking each read the whole board, about 30 KB, five times a second: 15 MB/s until they have places. At first lone primaries
   and joiners read all of it too, twenty times a second, which this sum showed to be 240 MB/s. They now read their own part.
4. **etcd is shared fate.** While it is down no pair can fail over. With 2,000 machines that each fail once a year, one
   does every four hours, so a minute's outage meets a failure about one time in 260.
5. **Status** reads 1.3 KB a pair, so 1.3 MB. The client takes 16 MiB.

Nothing on a request's path grows with the fleet.
