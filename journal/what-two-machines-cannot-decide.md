# Without a warm spare, the sick machine can be left alone

## The problem

Bugs [7](bugs/07-false-alarms-cost-the-backup-again-and-again.md), [9](bugs/09-a-primary-whose-ip-was-filtered-stayed.md) and [107](bugs/107-a-primary-with-a-slow-card-never-yielded.md) each put a sound replica out.
At `9392a07` the survivor's death then lost the state. [The pair rule](a-pair-outranks-a-lone-replica.md) answers that with a third machine. This entry is about a pair that has no warm spare.

## What is lost now

Each lab had two machines, the default storage, and a load that checks every answer. One machine was sick for 5 s and then lost power. If nobody served 4 s later, that machine was started again. The host was crowded.

| sickness | trials | the sick machine went alone | data lost | longest stall |
|---|---|---|---|---|
| The primary's link port is dead | 2 | 2 | 0 | 7.4 s |
| That port loses 70% | 2 | 2 | 0 | 7.4 s |
| That port drops jumbo frames | 2 | 2 | 0 | 7.4 s |
| The primary's card takes in 3 Mbit/s | 3 | 0 | 0 | 9.9 s |
| The primary's card loses 30% of its IP | 4 | 0 | 0 | 6.7 s |
| The backup's card does | 2 | 0 | 0 | 0.9 s |

A lone replica syncs each answer's checkpoint before the answer leaves. So no verdict loses data by itself, and the cost depends on what befalls the survivor before another machine has joined it.

| the survivor then | default | `storage.mode = "none"` | `when_alone = "pause"` |
|---|---|---|---|
| loses power, or crashes | An outage until that machine is back | **The state is lost** | An outage until two machines run |
| loses its disk too, or never comes back | **All that it answered alone is lost,** and the other disk's older state needs an operator | **The state is lost** | The same |

`WrongVerdictOfTwoMachines` in [test_sick_machines.py](../tests/system/test_sick_machines.py) holds the top left and the bottom right.

## No rule avoids the rest

**Claim.** Let only A and B be able to hold the state, and let the state cross only the link. No protocol both keeps P3, and keeps all that was released when the one faulty machine is later destroyed.

Take two runs that are equal until time *t*, with a client that sends a new request after *t*.

- In run X, A's link port passes nothing from *t* on, and keeps its carrier.
- In run Y, B's does.

1. The link has only these two ends, so both runs lose exactly the same frames: all between A and B on the link. Every other frame arrives alike in both. So A, B, etcd, the gateway and the clients each see in X what they see in Y, whatever probes they send.
2. So the protocol does the same in both, given the same random choices.
3. Each run has a single failure, so P3 demands the answer within 2 s. The link carries nothing, so the state that gave that answer is on one machine only. By step 2 that is the same machine in both runs.
4. If that machine is A, it is the faulty one in X. If it is B, it is the faulty one in Y. Destroy it in that run, with its disk. Only one machine has had any fault, and an answer is lost.

A protocol that tosses a coin loses with a chance of at least a half in one of the runs. To give up step 3 is `when_alone = "pause"`. A warm spare breaks step 1, since the link then has a third end.

**A backup that stands still** is the same argument with other runs: B has lost power at *t*, or B is frozen from *t* until after the 2 s. A must answer alone in the first, and so does in the second. To lose data then takes a fault of A's as well, which is a second machine's.

## What the proof does not cover

- **Shorter pauses.** P3 would allow a wait of about 1 s for a silent backup. The default waits [0.17](a-hiccup-costs-no-copy.md) to 0.4 s, since every real death pays for the wait. That is a choice, and `timing.peer_timeout_ms` changes it.
- **A second path.** Replicas that could also pair across the clients' network would outlast a dead link port. Abreast has one `link.address`, and leaves that to a bond of two ports.
- **A port that loses its carrier.** Its own machine could see that, if a switch lies between the two. No probe looks.
- **A third holder of the input,** such as etcd. Abreast keeps card data out of etcd, and input alone doesn't reproduce a server that is not deterministic.
- **Bugs 9 and 107.** There the sick card also faces the gateway, so the runs do differ, and a further probe might tell them apart. They stay open, as breaches of rule 13 and P3. To mend them would make the wrong survivor rarer, and change no cell of the second table.
