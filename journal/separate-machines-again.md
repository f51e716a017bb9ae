# Separate machines again

## The question

[The last run](keepers-on-separate-machines.md) missed the 2 s, worst beside a joiner whose host took half of its cores. [Two rules](a-slow-joiner-makes-way.md) were written for that, and tested only with scripted machines.
No lab here has shown that fault: its machines share one kernel and one disk, and a cold join takes seconds.

1. Do three machines with default settings now keep the 2 s through ten single faults at the main load, with no wrong answer, no reset and nothing released alone? Does a slow joiner make way, and is that quicker?
2. Is their p99 within twice that of `solo` on the same machines, and one sync?
3. Does the service still come back by itself from a real loss of unsynced writes, now that [a base needs proof](a-base-needs-proof.md)?

The set is the smallest that carries that load, and the same as last time: three machines of 8 cores, one member of etcd, and four of 3 cores for the clients. There is one set, taken as it comes.
