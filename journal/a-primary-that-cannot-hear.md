# A primary that can be heard, but hears nothing

**Problem.** On separate machines, a one-way cut towards the primary took 0.44 s to end in a takeover, where every other
fault took 0.2 to 0.3, and the longest stall was 4.4 s. The primary had no vote, so it was silent to clients, and it could
not hear etcd, so it could not go alone. But its heartbeats still arrived, until TCP's window ran out and its repeats
thinned. The backup waited 120 ms after the last of them. That missed the clients' first repeat, and those whose timers a
loaded network had already stretched backed off for seconds. The lab had no such fault: `cut one-way` goes the other way.

**Options.** The primary could stop its heartbeats when it gives the backup up, but then the two timeouts add up to 220 ms.
It could call itself sick, but the heartbeat that says so may be the first that the window holds back.

**Choice.** Each heartbeat says how long ago the primary last had a vote, and counts for the backup only from then, less
two heartbeats. So the takeover starts 140 ms after the cut, however many still get through. A primary that can reach etcd
goes alone at 100 ms, and so still wins when only the link fails. `cut inbound` is now one of the lab's single faults, and
[node_test.cc](../src/protocol/roles/node_test.cc) holds both outcomes. The stalls since are in
[the runs on separate machines](runs-on-machines-that-were-tried-first.md).

## What the replicas send to the gateway in 0.3.0

Both replicas probe the gateway by ARP every 15 ms. A primary that loses the gateway while the backup doesn't steps down: after 250 ms, or after 1 s if it still hears clients. A backup that loses it while the
primary doesn't stays in step and sends its answers by way of the primary, but the pair is not `protected`. With no gateway set, the replicas probe a neighbour that has asked for the service, unless only the primary can hear it. A replica's own machine can't reach the service reliably, so try it from another.
A machine that misses many more probes than the other goes the same way.

Both replicas also ping the gateway from the service's address every 100 ms, and each other. The primary sends a few more when its backup is overdue, and up to 50 a second once some are lost. If the gateway answers pings, that finds a primary whose ARP passes while its IP doesn't, which steps down: after 0.5 s if it hears nothing, and after 1 s if nothing hears it.
When the link falls silent they bounce 32 pings off each other too, and a primary that is well says so to its backup by ARP. That shows whose card is losing IP.

A primary that hears nothing also sends the gateway packets from the service's address to that same address. Let a router forward those back, or an idle pair fails over once when it stops answering pings.
It sends up to about 80 of them in a silence in which pings are lost both between the replicas and at the gateway. If they all come back, a limit on pings is not held against its card. Behind a gateway that answers no pings, they alone show whose card is losing IP.

While clients wait for the link or the network, or probes are missed, each replica also sends the gateway trains of 56 probes, most of them padded to 1,200 bytes: eight in quick succession, and then one a second. After one that is cut short, as by a policer of ARP, the next also has 32 such frames of EtherType 0x88b5, which the gateway may ignore.
If the gateway is silent to both, a client on the same Ethernet stands in for it until it answers again.

While nothing answers, the backup probes the primary across the clients' network instead, which it can't do on an overlay.
