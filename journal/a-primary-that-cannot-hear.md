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
