# A review of the excuse that no evidence was left

**The problem.** The simulator ends a run without a verdict when a stale replica writes to an arbiter that has forgotten, and nothing could have warned that replica ([bug 83](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md)).
`ef82dc1` brought that excuse, and `9996390` widened it after a seed had failed P5. A test was loosened after it failed, so a model that wrote neither commit has reviewed both.

**The method.** Each excused run was counted by its facts: whether clients had been answered under the forgotten record, what the partner knew, whether a member still remembered, and for how long a witness had been within reach.
That was done for 6,000 runs with overlapping faults, and for 9,000 that were aimed by a script at `forget` or `snapshot`.

**The verdict.** The excuse is needed, and the widening was right for its seed. But the excuse was wider than its own reasons, in four ways.

| finding | what was done |
|---|---|
| `9996390` ignores a member's memory if the partner died unaware, because then "nothing was served under the later record". The checker never looked whether that was so. It samples the partner every 10 ms, so one that learned, answered and died between two looks would have been excused, with answers lost. The older exception, for a partner that is alive and unaware, had the same gap. | Both now hold only if the oracle has seen no segment under a later epoch. No run met the gap: all 9 that used an exception had released nothing. |
| The excuse ended the run before P2's replay of the ledger, so it also hid anything that had gone wrong earlier. | The history is now judged at that moment. 10,000 fresh runs with overlapping faults pass. |
| Nothing confined the excuse to overlapping faults. Only the way in which faults are drawn kept single faults from it. | Under a single fault it is now a failure. |
| **Only a machine that the stale record names counted as a witness.** So a run was excused although the pair's own warm spare had read the later record, and had been within reach for 2 s. Bug 83's proof is about two machines, and doesn't cover that. With any machine as a witness, 5 of 3,000 runs aimed at `snapshot` fail. | This is a fault of the product: a replica asks only the machines that its records have named. The script `spare_knew_better` shows it with 48 of 60 seeds, and is marked for bug 83. It has since been [fixed](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md#what-a-third-machine-closes), and `spare_is_a_witness` is the default. |

**How much is excused.** 30 of 10,000 runs with overlapping faults, and none of any other kind. In 13 of those, clients had been answered under the forgotten record. In 17 the arbiter forgot only a swap, and nothing was lost. The summary now counts the two apart.

**Since then.** A second reviewer, also a model, read each later change to the excuse. Those for standbys and for restarted members only add demands. Storage added a second excuse, for a disk that was put back while the arbiter forgot its position.
That is wider than its reason, since any earlier restart or split of the arbiter is enough. Of about 150,000 fresh runs it ended 5, and the first excuse ended 213, of which 8 had lost answers. It was not narrowed.

**What was left.** A witness counts only after 1.1 s within reach. That figure comes from the product's own timing, and not from what is possible. Of the 65 excused runs that were counted by their facts, 3 had had a witness for 0.4 to 1.1 s, and none of those lost an answer.
A run in which only a swap was forgotten could go on being checked. That needs an oracle that can take a record back, and was not tried.
