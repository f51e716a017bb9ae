# Bug 80: a simulated network sometimes drains too slowly

Found by: outside testing.

**How it shows.** About one fresh overload in 50,000 fails `collapse`: 5 s after the load fits the network again, a queue is left. At `6b8b72c` the seeds were
280217100096192, 280217100096620, 420000000056448 and 420000000094257. In all four the primary is alone and the queue is 300 ms deep. In three it is draining at the deadline.

**Cause.** Not known. The simulated guest has no budget for repeats, as the real one has, and that was the suspect.

**Open. What was tried.** The simulated guest was given the sample's share of the real budget. With the deadline at 2 s, to make the tail large enough to count,
50 of 3,000 overloads missed it, against 54 without the budget. So that is not the cause, and the change was dropped. What remains are the clients' own repeats,
of which each of the seven simulated clients stands for a seventh of the crowd, so that chance among them is magnified.
