# Switching over without giving up the backup

> **Partly superseded.** No table of connections is handed over any more: [the backup now releases](release-from-the-backup.md), and both replicas keep one.

**Problem.** A planned switchover may stall clients for 50 ms at the main load. One lost packet costs its client 200 ms, so none may
be lost. And a failure in the middle must be no worse than at any other time.

| option | verdict |
|---|---|
| A failover that is announced: the backup takes over alone, and the old primary joins again | Not built. A failover that loses packets stalls for 264 ms, so it would need all the relaying below. The guest would report 40,000 connections while clients wait. Worst, each switchover would leave the pair alone for the 2.1 s of a rejoin, and a crash of the new primary just after its swap would lose the state, with a whole copy being thrown away beside it. |
| Exchange the roles, at a checkpoint at which both guests stand still | Chosen. |
| The same, but swap the record afterwards, since it names the same two either way | Would take etcd out of the stall, and so its loss at that moment too. But output would leave while a swap's outcome is unknown, which rule 9 forbids. |

**Standing still is what makes it cheap.** After the last checkpoint both guests and both shadows are equal, so the threads that
carry the image only change ends. All output has left, so nothing is sent again, and a connection is 72 bytes for the other
comparator. The guest takes no part. SIGTERM needs nothing more: it is a switchover, and then a backup that asks to be dropped.

**The link stays up,** so the old primary relays whatever still reaches it, for a second. With the first 300 ms of announcements
lost, clients noticed nothing.

## Where the time goes

At the main load, on a machine with a load average of 60 on 32 cores. So these are the main threads' CPU times, in ms, in four switchovers.

| step | CPU | |
|---|---|---|
| Listing 40,000 connections | 2.0 to 2.4 | |
| Taking them in | 9 to 13, with the rest of that thread's work | The room for them is now made before the pause. |
| Freeing the old comparator | 2.0 to 2.7 | Now done 300 ms later. |
| Making the receiver | 3.7 to 5.7 | A table with a word for each page. It is now made on the receiver's own thread. |
| Stopping one worker and starting the other, apart from that | under 0.5 | |

| `./run bench switchover` | load average | the command printed | clients' longest wait |
|---|---|---|---|
| As first written, ten | 54 | 35 to 164 | 130 to 390, with p50 at 24 throughout |
| With the receiver's change and a sized index, twenty | 47, and falling | 23 to 83 | 243 in the first, 31 in the last |
| The same again | 16 to 24 | 18 to 45 | 32 to 109, with p50 at 6 |
| With the table made before the pause, and freed after it | 78 | 14 to 38 | 23 to 117, median 45, with p50 at 0.1 |

Nothing was reset, and no answer was wrong. The rows differ in the machine's load too, so they don't show what the changes are worth.
The longest wait is well over the printed stall. That seems to be a request that also differs, and whose checkpoint is put off until the backlog is served.

## Getting under 50 ms

On quiet machines that version's worst of twenty was 43 to 75 ms. So each step was given a timestamp, on 14 cores of a Xeon.

| ms, in most switchovers | before | with the table sent ahead | and no table of pages |
|---|---|---|---|
| The last checkpoint | 0.1 to 4 | 0.1 | 0.1 |
| Listing, sending and taking in the connections | 9 to 17 | 0.05 | 0.05 |
| etcd's swap | 3 | 3 | 3 |
| Freeing the receiver | 3 to 8 | 3 to 8 | 0.2 |
| Then, the first checkpoint after it | up to 30 | up to 20 | up to 7 |
| Clients' longest wait in twenty: the median one, the worst | 47, 65 | 19, 53 | 7, 15 |

That is one run each. [The alternating runs](runs-while-the-primary-released.md#a-machine-dies) agree.

**The table of connections.** Taking it in during the swap would have hidden 3 ms of 13, and left a new primary with half a table if the
link failed then. Sending it ahead takes the pause's length off the number of connections altogether, and off the link's speed. `Briefing`
sends it all, then what changed meanwhile, and then that again. After the last cut only some tens are left. A count in `Yield` checks that the two tables
agree in size. The price is that a switchover begins about 0.1 s later, and one predictable branch in the comparator.

**The table of pages.** The restorer had a word for each page of the image, 16 MiB. Making it had been moved to the receiver's thread, and I took
that for done. But the first checkpoint then waited for that thread, and nobody had timed the freeing. A hash map of just the stale pages costs
nothing to make, and is less code, since it needs no list beside it. Its risk is heavy dirtying, where thousands of pages are stale, and three runs
of local churn did look worse. So that was run six more times each, alternating on EPYC. p99 with the table (`3c8688f`) was 33, 53, 110, 38, 75 and 56 ms, and with
the map (`e6a1b06`) 62, 19, 77, 84, 32 and 76. The table lost its backup once in those six, and the map once in the first three. No difference shows.

**A wrong guess.** I had blamed the rest that a checkpoint takes while there is a backlog. The timestamps showed it beginning at once.
It was waiting for [a sweep](sweeps.md), which a backlog of 25 ms of requests calls for, and one of 5 ms seldom does.

## What went wrong

The simulator found the first three within seconds.

- With `when_alone = "pause"` a promoted primary runs its first batch without a vote. That input could overtake the news of the
  switchover, and the old primary hung up on it. Leaving the batch out was wrong too: a new primary that lost its backup at once then never started.
- Switchovers in quick succession kept handing the service to a machine that was cut off from the clients, and kept restarting the time that it
  takes to notice. Now the backup must hear the witness, if the primary does.
- An operator can restore the record of an old primary that never heard of its switchover. The switchover's epoch is then undone, or used again. That is safe, because its
  successor never had a vote, and the oracle now allows just that case.
- The backup counted an answer that etcd had given before the switchover was asked for. A unit test caught it pausing clients for a swap that could not succeed.
- In the model, the old primary can take over again before the new one has even read its own reply. So a promoted replica may be out of date after
  all. It then needs a vote that never comes.

## Two round trips fewer

With the replicas 10 ms apart, the command printed 55 to 61 ms, and clients waited 90 to 130. After the swap, the new primary waited for an ack as its own lease, and then for
another to show that the backup had been given one. Now `Demoted` counts as the next epoch's first ack, and gives both a lease. If the swap takes over half of that, they wait as before.
`Promoted` goes on the stream too, so no input overtakes it. On the same machines the command then printed 42 to 47, and once 94.

A new primary can now announce the address before the old one has heard of the switchover. It still can't answer a client, since only the old one releases.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A switchover

[`Switchover`](../src/protocol/link/switchover.h) records how it goes. The steps are in `Primary::cut` and `Backup::keep_session`, and at the ends of the two `_authority.cc` files.

1. The primary's heartbeats say that one is wanted. The backup's acks say once etcd has answered the backup after that.
2. The primary stops reading frames, and cuts a last checkpoint. Both guests stay parked, and are now equal.
3. Once that is confirmed, the primary sends `Demoted`, and falls silent. From now on it relays the frames that reach it.
4. The backup finishes its install, releases all that it holds, and withdraws. It swaps the record for the next epoch with **both** replicas in it, in each other's places.
5. The old backup becomes a `Primary` and sends `Promoted`, on which the old primary becomes a `Backup`, on the same link. The image's sender and receiver change
   ends, and have nothing to copy. Both comparators have the table already.
6. `Demoted` has given both a lease. The new primary announces the address, and takes the [`InputQueue`](../src/protocol/datapath/input_queue.h) ahead of its port.

If a step fails or takes too long, each side does what it would have done anyway: it tries to win the next epoch alone.
On SIGTERM a primary switches over, and a backup says in its acks that it wants to be dropped, which waits until the third seat can keep. It ends once two other machines have the state whole. Just after a switchover, that backup first warms the spare again, for up to 20 s, unless the feed is stopped.

## The rules in 0.3.0

`abreast switchover` makes the backup the primary, and the primary its backup. Either could take over at any step (though for
those milliseconds the status does not say `protected`), no TCP segment is lost, and the guest is not copied. The command refuses unless the pair is protected, or its obstacle is `backup_on_trial`, `primary_without_arbiter`, `disk_struck`, `replica_without_storage`, `seat_without_storage`, `certificate_expired` or, with `--yes`, `unlike_settings`. It gives up after 2 s, having disturbed nobody, if the
backup is not hearing from etcd, or from a gateway that the primary hears, or if etcd has lost the record. `--json` gives `epoch`, `primary`, `backup`,
`protected` and `stall_ms`, which runs from the last input that the old primary took until this machine is at work in its new role.
