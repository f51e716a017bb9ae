# A primary without a backup makes way when it can't answer

**The problem.** [A reading](a-reading-of-keepers.md) found that only a stuck guest made such a primary stand aside. If its link died, and then its disk, its way to etcd or its way to the clients, the loser and the keeper had everything and waited for ever.
Four new tests of the real programs each waited 30 s in vain. With the fix, clients are answered by the other machine.

**The difficulty.** Behind a dead link the primary doesn't hear the loser, so it can't know whether anybody will take over. To say that it is stalled also ends its lease, since its voter may help a rival from then on.
So it may say so only when it answers nobody anyway, and it must be able to see the cause pass with no lease and no keeper.

| cause | stalled | how it sees the end |
|---|---|---|
| the disk | It is failing, or has hung for 3 s. A slow one still answers | It goes on cutting checkpoints for that disk alone |
| etcd | No answer for 1.1 s | It goes on writing. Not while etcd is empty or old, since putting the record back takes the backing that a stall gives up |
| the clients | Neither the gateway nor a client is heard for 1 s | It probes in no name, and any request for the service's address ends the stall |

A stalled primary gives its keeper nothing. Otherwise each state that the loser loaded would be stale before its vote.
A joiner cures a bad disk or card, so there is no stall while one joins. It can't cure the loss of etcd, since it could never be enrolled. So a joiner that has caught up, and hears etcd itself, leaves a stalled primary and claims the service.

The simulator then found the same with a sound backup: a primary that has lost etcd can't name a keeper, so its disk's failure stopped all answers. It now tells its backup to take over.

**Wrong guesses.**

- That the primary could compare itself with its rival, as `Triage` does. It doesn't hear it.
- That a failing disk is always tried again. A primary that came back from a full disk was stalled before its first batch, which needs a lease, so it never cut a checkpoint, and took no joiner. One seed of 600 showed it. Only a primary that makes commits is stalled by its disk.

**Limits.** Both take a dead link and a second fault of the same machine, and lose nothing.

- A primary that hears clients, but whose own frames are lost, stays. To it that looks like a dead gateway beside clients that need none, and making way would then be an outage of its own.
- If the gateway is dead for both replicas and no client speaks, they take over from each other in turn until one hears something.
