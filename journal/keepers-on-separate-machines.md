# Keepers on separate machines

## The question

[The last run on separate machines](storage-on-separate-machines.md) had stalls of 2 to 8 s, a p99 of eight times `solo`'s, and a lone primary that collapsed. No build with keepers has run there.
A lab can't answer for it: its machines share one kernel, one clock and one disk, their round trip is that of a loopback, and its power cut is our own imitation.

1. Do three machines with default settings keep the 2 s through ten single faults at the main load, with no wrong answer, no reset and nothing released alone?
2. Is their p99 within twice that of `solo` on the same machines, and one sync?
3. After all of them have really lost their unsynced writes under load, does the service come back by itself, with nothing lost?

The smallest set that answers them is three machines, one member of etcd, and clients that outlive them all. There is one set, taken as it comes.

## The answer

It has not been run yet.
