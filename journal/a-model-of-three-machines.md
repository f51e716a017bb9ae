# A model of three machines

**The problem.** Rules 20 and 21 claim that a wrong verdict on which machine is sick costs time, and never data. The simulator tries the verdicts that today's probes happen to give. Only a model can try every verdict.

| option | why, or why not |
|---|---|
| Add the standby and a third machine to `pair.pml` | Not tried. That model already has 1.7 million states with two joins and one request, and an eviction with a claim needs at least that many joins and four epochs. |
| **A model of its own, in which a follower takes its primary's state whole** | Chosen. `pair.pml` goes on checking how a state gets to the follower, and `pairing.pml` checks who may release. |

A faulty machine needs no faults of its own in the model, since any machine may suspect any other at any step. It is only the one that may be destroyed.
A life that ends is renamed to nobody wherever it is named, so no counter of incarnations multiplies the states.

**Sizes.** The first search, with two requests and four epochs, was stopped by its limit of 4 GiB at 34 million states, after four minutes. One request is enough for a fork, since twins may answer it differently. These then hold:

| faulty machines | requests | epochs | states | in the tests |
|---|---|---|---|---|
| 1 | 1 | 3 | 424,492 | |
| 1 | 1 | 4 | 1,892,418 | yes |
| 1 | 2 | 3 | 3,395,964 | |
| 2 | 1 | 2 | 485,160 | yes |
| 2 | 1 | 3 | 4,911,104 | |

Each of the eight mutants is caught within 6,000 states.

**What it can't say.** The model assumes that the deadline doesn't pass while two sound machines can pair. It lets a joiner that has confirmed, and whose link has then broken, join the same primary again. Whether the real ones pair in time is for the simulator and the lab.
