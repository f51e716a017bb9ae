# A slow joiner makes way

## The problem

[On separate machines](keepers-on-separate-machines.md#what-it-found), a spare whose host took half of its cores was still joining after 150 s, twice. The loser stood by meanwhile, with nearly all of the state. A joiner was given up only if it stood still.
The guest outran that joiner, so the primary held the guest, for up to 0.6 s after each turn of 0.16. After 10 s it did so whatever the backlog, since "the second copy comes first". Clients waited 10 s.
That rule is older than keepers: it was written when a lone primary's answers were on one machine.

## Options

| option | against it |
|---|---|
| Tell a starved joiner by its processor time | `CopierWatch` does, below a fifth. A host that takes half passes, and so does a slow disk. A further verdict would be one more that can be wrong. |
| Prefer the loser from the start | It may be the sick machine, and it may be away for good. |
| Let joiners take turns for ever | A large guest needs longer than any turn. |
| Never hold the guest for a joiner | A server that writes more than the link carries would never have a backup. |
| **One change of joiner, and no hold beyond what clients can bear** | Chosen. It needs no cause. |

## The rules

1. A joiner is *in the way* while it is being copied to, a keeper takes the commits, and another seat could join. That seat must be the loser, or else the guest must have outrun the joiner. After 10 s of that the primary hangs up, and turns that machine away for 2 s. It does so once until the next backup, so a wrong guess costs one restart of a copy.
2. While the other two machines have the state without the joiner, the guest is not held for it once input has waited for 1.2 s. The joiner then gets only the time that clients leave. Without such a keeper the second copy still comes first.

The price of the second is that a lone primary which is overloaded beside a keeper gets no backup until the load falls. Its answers are on two machines meanwhile.

## What each gains by itself

Neither was timed on real programs by itself. [On separate machines](separate-machines-again.md) the first was used twice, and the second never.

- The first, in `SlowJoinerTest`: the loser joins 10 to 12 s after it is back, where it never did. The planted `slow_joiner_stays` fails that.
- The second, in `JoinerIsOutrun`: at half a core of load, input waits under 1.3 s for a minute, and the guest is still held for over a third of the time.

The simulator has no fault that makes a copy crawl for 10 s, so these tests are at `Node` and at the controller.

## The other findings

| finding | |
|---|---|
| 2. A cold spare wins the place ahead of a loser | The first rule limits that to 10 s. |
| 3. Changing keepers after a long absence stalls | Not fixed. A shorter absence makes a shorter tail. |
| 4. A joiner's store reached 20 GiB | Not fixed. It keeps its old state until the new one is whole, and compacts the new one meanwhile, so it can need twice a replica's room. |
| 5. A spare took 147 s to warm | Not traced. |
| 6. No answer until the other replica has joined, after a power cut | Not fixed. An anchor would have to outlast a restart, which is a change to what keeps data safe. |

A keeper with a room of 1 MiB never cleared its trouble, since it asked for 1 MiB of free room first. It now asks for a quarter of its room at most.
