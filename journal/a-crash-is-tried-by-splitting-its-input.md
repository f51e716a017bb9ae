# A crash is tried by splitting its input

**The problem.** [The first trial](bugs/82-a-servers-own-bug-ends-both-twins.md) gave the last 1,024 senders of payload a checkpoint each, and blamed any death on the turn in which it came.
Outside testing found eight bugs in it within an hour: 610 to 612 and 614 to 618. It missed culprits, blamed bystanders, and took a fruitless search for proof against the state.

**The design.** [CrashTrial](../src/protocol/durable/crash_trial.h) convicts only on an experiment with its control: the guest died with one sender's input, and then lived without it.

| question | chosen | and not |
|---|---|---|
| How to search | Split in 32, with the senders of the fatal batch apart and first. A turn that is outlived costs a checkpoint, and one that isn't costs a return. | Halving: 40,000 senders would take about 8 returns, where this takes 4 at most. |
| When to judge | After the next return has run with no input, for twice as long as the fatal turn had lasted since its checkpoint. | At the death, which blames timers on clients. |
| SIGKILL | A third of a crash against a sender, and nothing against the state. | To ignore it, since Linux ends a server that way when a request takes all memory. Two deaths for every verdict would cost each real crash a third return. |
| A server that is still at work on a turn | The disks leave the checkpoint out, for twice as long as the first crash took to show. | To save at once, which would turn a request that computes before it crashes into a state that crashes by itself. |
| A backup that outlives the crash, as in periodic mode | The primary's last message has the first 32 KiB of its turns. | See below. |

**What went wrong on the way.** The simulator got requests that crash, and found three faults in the first build, which failed 12 seeds of 400.

- Each machine kept its own trial for its next takeover from a dead guest. With three machines the service went round for ever, and no machine got to a verdict. Now the trial follows the service.
- A successor let off the packets that its guest had had. But that guest may be a copy of one that was dying. Now only a state on the disks lets a packet off.
- The RST was made from the culprit's own segments. If a bare ACK had crashed the server while later bytes were missing, none began at the byte that the guest expected, and the same client was convicted again and again. Now the guest's own report gives the byte.

A real server that took 0.3 s to die showed a fourth. In periodic mode it is taken to be stuck, and is replaced before it can hand anything on. So the turns are sent as soon as a fault's handler outlasts a batch, and taken back if that returns.

**Measured** on three crowded cores, with 18,000 connections, 20,000 requests a second offered, and a server that takes 0.3 s to die. One culprit was reset after 3.4 s and 2 crashes, and three together after 9.4 s and 4 crashes. Nobody else was reset. Those are single runs.

**What is left.** A request that a checkpoint catches half done before the first crash still leaves a state that crashes by itself: that is bug 82. A message that a closing link loses costs one more crash. The simulator at first ended the control lane before the others, which hid [bug 940](bugs/940-a-crash-went-round-the-machines.md).

**Two complaints were the simulator's own mistakes.** Five seeds of 18,000 said that a machine "threw away the only state there was", and all five were traced. It had loaded its disk and claimed the service, and etcd was rolled back before it heard that it had won. It dropped that guest, which had never served, and its disk was whole. The check now allows just that. One more took a trial's RST for its client's own, and so for input that had overtaken a replay.

The exemption for that RST at first covered every RST in such runs. Now it covers only connections that have sent a crashing request.

**Repeats of outside testing's ten cases,** with five variants, at `4a79938`, two labs at a time on three cores of a crowded machine:

| | runs | held |
|---|---|---|
| as they are, five times each | 75 | 74 |
| with the input log, if they don't set the storage | 12 | 11 |
| with `guest.restart`, if they don't set it | 11 | 11 |

Both other runs were of bug 612's case with Redis, and gave no verdict. Before it had sent the crashing request, its script wrote to a socket that was not ready, and ended with `EAGAIN`. Probably that socket was still connecting, since the script waits only for the status's count of connections.

**Fresh seeds** with crashing requests, half of them with kills from outside. At `4a79938` two of about 25,000 failed, both by [bug 941](bugs/941-a-silent-culprit-never-heard-of-its-reset.md). With its fix, all of 10,000 passed. None reset an innocent connection or discarded a state. That is short of the 100,000 that were meant to run.
Four scripts of earlier failures pass at `4a79938` with their own seeds, so those were not traced.

## The rules in 0.3.0

1. The server runs for at least 0.1 s with no input.
2. All input that followed the last checkpoint is given again, in up to 64 turns, each with a checkpoint after it. That includes handshakes, bare ACKs and datagrams.
3. If the server dies in a turn, the service comes back once more, and splits that turn into up to 32.
4. If the server crashes in a turn that has one sender, and then lives without that, the sender's connection is reset, or its datagrams are dropped. The log names it, and `crashing_connections_total` counts the resets. For 2 minutes either replica repeats the reset after any failure.

So one request costs two returns, or a few more in a crowd. A backup that has not run the request, as in periodic mode, takes over and carries the search on.
A dial of the server's own is refused if its handshake crashes the server. An answer to a datagram that the server asks for again is a new input, and costs two more returns.
The machine that crashed keeps what clients send meanwhile, for up to 2 minutes. If another machine brings the service back, those clients wait for their own TCP to repeat it.
SIGKILL may come from an operator, or from Linux when a request has used up the memory, so it takes three of those in one sender's turn.
A request that at once leaves every thread waiting for another, with no timer set, counts as a crash. So does one that leaves several threads waiting for each other's mutexes.
A wait for a signal, for a file's lock or for `inotify` is no deadlock. In a server that has a handler for one of `abreast signal`'s signals, only a deadlock of mutexes counts.
After its third crash within an hour, a client's address can open no connection for a minute. Each further crash doubles that, up to 32 minutes. That hits every client behind the address, but none of their open connections. Both replicas know the count, so it ends early only if both processes do.
