# Bug 80: a simulated network sometimes drains too slowly

Found by: outside testing.

**How it shows.** About one fresh overload in 50,000 fails `collapse`: 5 s after the load fits the network again, a queue is left. At `6b8b72c` the seeds were
280217100096192, 280217100096620, 420000000056448 and 420000000094257. In all four the primary is alone and the queue is 300 ms deep. In three it is draining at the deadline.

**Cause.** Not known. The simulated guest has no budget for repeats, as the real one has, and that was the suspect.

**Open. What was tried.** The simulated guest was given the sample's share of the real budget. With the deadline at 2 s, to make the tail large enough to count,
50 of 3,000 overloads missed it, against 54 without the budget. So that is not the cause, and the change was dropped. What remains are the clients' own repeats,
of which each of the seven simulated clients stands for a seventh of the crowd, so that chance among them is magnified.

A second suspect was that the simulated clients never learn the round trip, so that behind such a queue each request is repeated. Those with timestamps were given a timer that follows the queue exactly.
With the deadline at 2 s, 31 of 1,500 overloads missed it, against 32 without. At 3 s, in runs that were cut short after 75 s, it was 6 against 8. So that is not the cause either, and the change was dropped.
In the trace of the first seed, the queue stays full for 3.6 s after the overload, while clients' repeats, the guest's, and the duplicate ACKs that both draw all pass it.

**Test.** `Overload.DeepQueueDrainsOnceTheLoadFitsAgain` in [overload_test.cc](../tests/sim/overload_test.cc) runs the four seeds, and is expected to fail. They still failed after bug 79's fix, but later changes to the protocol
drew them anew, and they now pass by chance. Put the next seed that fails in their place.
