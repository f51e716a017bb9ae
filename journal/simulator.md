# The simulator, and what it found

The protocol's worst states last microseconds, and real processes rarely land a fault in them. How
to use the simulator, and what it checks, is in [docs/testing/simulator.md](../docs/testing/simulator.md).

## Choices

- **The guest's whole state is a real image.** Copying a simulated guest as an object would have
  left the deltas and the restorer out, and with them three of the nine planted bugs.
- **P1 is checked in the guests' memory, at each frame.** Waiting for a failover to expose an early
  release needs a fault in just the right place. Looking directly, `ack_ahead_of_backup` failed 296
  of 300 seeds. The two stale offsets, which show only in what follows, failed 95 and 64.
- **P2 is checked from outside.** The server's ledger holds each request's place and random number,
  so the clients' record can be compared byte for byte with one replay.
- **Steps are recognised from the node's calls,** so the cores carry no hooks. A pause inside a call
  puts off the rest of that round's effects, and a crash drops them.

100,000 seeds took 30 to 53 s on 12 threads of a shared 32-core VM, and are 89 simulated hours.

## Bugs in the protocol

Seeds are those of the simulator at the time; any change to the code gives a seed another run.

| seed | what happened | fix |
|---|---|---|
| 3911 | A rollback kept the primary's last write and lost the backup's. The backup distrusted the arbiter for good, so no failover was possible, while the primary reported the pair protected. | The echo asks for a restoration, and the primary makes it. |
| 640, 2194, 6187 | A backup joined and took over before its first heartbeat, which was all that set its service clock. The guest's time stood still, and no timer fired again. | The cut sets the clock too. |
| 23432, 65258, 97792 | A rollback lost an enrolment. The joiner, still writing the older record, raised its version until the primary believed it. The primary then released alone with no new epoch. | A record that loses its backup within an epoch counts as rolled back. |
| 585 | A primary lost its vote while it couldn't reach the clients. It stopped probing, and stayed sick, so never went alone. Only a driver's asking for frames had excused the witness. | The witness is excused whenever it isn't being probed. |
| 140700, 429671, 1417571 | One lane was blocked while heartbeats flowed. Each new backup held output for 600 ms, was dropped, and was replaced within 15 to 100 ms. Clients stalled for over 2 s. Three seeds in 1.4 million. | No join for 1 s after a new backup is dropped as too slow. |

The comparator, the rewriter and the restorer had no bug that it could find.

## Checks that were wrong at first

- *No gap on the wire* (202). A promoted guest may have sent bytes that never left, and TCP fills
  the gap. Each byte is still checked against both replicas and against earlier copies.
- *A named backup never gives up* (7611, 47426). One whose enrolment landed after it had asked, or
  was rolled back before it heard, can't know. The primary had died while still alone.
- *Any rollback is safe* (3424, 2668838). One that undoes an epoch and nothing that the loser saw is the
  same, to the loser, as its peer dying.
- *A pair begins at the enrolment's write* (408766). If the arbiter goes away before its reply
  arrives, the primary must settle that swap first, and is silent until then.
- *A slow link is over when it heals* (262). What it had delayed still overlapped the next fault.
- *Only answers are progress* (708300). A request that took 600 ms to pass through a 128-byte
  window was counted as a stall. The rest of that wait was for a server's RST lost in a takeover.

## Beyond 100,000 seeds

Running several hundred thousand turned up five rare failures. None was a wrong answer. After these changes 600,000 fresh seeds passed (`017fa1e`).

| seed | what happened | whose fault | change |
|---|---|---|---|
| 8518322506147 | A primary that had noticed a rollback went on with a switchover, and then did not believe its successor. Neither had a vote. | the system's | It hands nothing over while it doubts the arbiter. |
| 181205144193402 | A server reset a connection whose request had been acknowledged, and the RST was lost in a takeover. The client waited over 2 s. | the system's | A new primary sends its guest's recent RSTs. |
| 77405049161500 | An operator restored a record twice under one number, since the first reply was lost. The oracle took the second for no restoration. | the oracle's | It knows one by what it overwrote. |
| 206702634343656 | Two lives of a dialled tuple began five bytes apart, and the oracle took one for the other. | the oracle's | It looks at the ACK too. |
| 149815331355314 | Twins that had to agree evicted different connections, by their timers, and rightly got a checkpoint. | the model guest's | They evict by name. |

A primary that refuses its backup's message now fails a run too, unless there has been a switchover. A planted mistake in [skipping](a-backup-that-skips.md) had passed without that, since the pair
just parted and joined again. Its first two forms were too wide: a primary that has given up on a switchover (144215685137938), and a spare whose arbiter was wiped (207695937276454), are right to refuse.

## A seed that was left undiagnosed

At `ac38719`, seed 243830294177759 failed with "protected: b could not take over". No gateway was configured, so the primary timed a client in its place, across a network
that lost, repeated and reordered frames. It took that jitter for a full network, and a congested primary then told its backup that it was unsure of the gateway, although that answered.
So a backup that was cut off could never conclude that it was. `4ed0968` had since made that news depend on the link's queue instead, for another reason. With only that condition taken out of `ac38719`, the seed passes.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### What is simulated

| in `tests/sim/` | stands for |
|---|---|
| `host` | A machine: it drives the node, and has a clock of its own that is up to 2% fast or slow. Its time of day is up to a day wrong, and is stepped at random. |
| `guest`, `tcp`, `server` | A guest whose whole state is in an image of a few pages. Each has its own initial numbers, segment boundaries, ACK timing and timer phase. The server shares accounts between connections, and can truly disagree with its twin: in an answer's bytes or length, in whether it answers, closes or resets, and in who wins a race. |
| `copier`, `tracker`, `image_link` | What drives the real `ImageSender` and `ImageReceiver`: steps that take any time, a tracker that gives pages late, an old shadow that holds anything, and streams that overtake each other. |
| `disk` | In half of the runs each machine has a disk, with the real store on it. A sync takes up to 6 ms. A loss of power keeps any part of what was not synced. |
| `log_disk` | With `--set stores=true --set logs_input=true`, the disk of the real input log. |
| `link` | Three ordered lanes, each with its own delay. |
| `arbiter` | A value and a version. Requests are delayed, lost or applied late, and reads can be stale. |
| `client`, `network` | Clients with ARP caches that pipeline, read slowly, close, reset and reuse tuples. Packets are lost, repeated, reordered and forged, and old SYNs turn up again. MAC addresses change, a small MTU brings ICMP, and packets come in fragments. Client, guest and wire numbers all wrap. |
| `replays` | In 40% of lockstep runs both replicas hear the clients. Each machine's copy of a flooded frame may be lost or late by itself, or one machine is flooded nothing. This keeps all that each backup heard and each guest was given. |
| `issuer` | An unreplicated server, behind a gateway or not, that the guest dials in 60% of runs. Links are kept or closed, tuples come round again, and twins that disagree give one name to different links. |
| `bottleneck` | In an overload, a machine's one queue for all that it sends and receives, to clients and on the link. It holds 60 to 300 ms, and then drops frames. The clients are a sample of a crowd, whose repeats add to the load as often as the sample repeats itself. After their second repeat they send nothing new until something is acknowledged, as in Linux, whose first is a tail loss probe. |
| `scenario` | Two machines and a keeper (40%), or three, whose spare is warm or cold. 15% of those have a keeper too. Lockstep or periodic, the pause settings, a gateway or none. 30% of runs have the fast profile. |

`faults` strikes at random times, and inside the node's own calls at each step of a join, a
checkpoint, a takeover, a going alone and a switchover. These are the columns of the coverage table:

| fault | |
|---|---|
| `kill`, `power` | The process ends, with or without its connections being closed, and restarts later. |
| `stop` | It is sent SIGTERM, and restarts once it has ended. |
| `pause` | It stops, with or without its guest, and later does what it was about to do. |
| `g-kill`, `g-hang`, `g-slow` | Its guest dies, hangs or crawls. |
| `link`, `one-way`, `one-link`, `lane` | Its link is cut both ways, one way, to one other machine only, or on one lane only. |
| `revert` | The other machines echo a later word than it remembers, its keeper has other commits, and its link is reset, as when it has been put back with its memory. If it ends before it has found out, its disk's last commits have other stamps than its keeper's. With a script's `is_brief`, only the digest of its reports differs, and its partner must win. |
| `reset`, `slow` | One end sees the link reset; or messages take up to 150 ms. |
| `clients` | Its path to the clients is cut, one way or both. |
| `mute` | Only its ARP reaches the clients. |
| `path` | Its IP reaches all clients but one, which answers pings. |
| `arbiter`, `flaky`, `wipe`, `rollback` | The arbiter is out of reach, unreliable, emptied or put back. |
| `snapshot`, `forget` | The arbiter goes back to any moment at all, mostly after one replica was left behind. Nothing is excused for that. |
| `split` | One machine has an arbiter to itself, empty or from a snapshot, and then the link is cut. A script can cut a `companion` off with it, and have it `revived_after` that. |
| `d-slow`, `d-broken` | Each sync of its disk takes 300 ms more; or the disk is full, or fails. |
| `d-wipe`, `d-old` | It loses power, and its disk is emptied, or put back to any earlier copy. A keeper's and a spare's too. |
| `blackout` | Every machine and the arbiter lose power, and come back up to 6 s apart. In half of these one disk is emptied or put back, too. |
| `upgrade` | A blackout, after which the record and the disks are those of a release that had no seats. |
| `destroy` | Under single faults, the one faulty machine is destroyed with its disk, at random or at a step of the pair's parting or forming anew. |
| `isolate`, `all-cut` | One machine is cut from everything; or replicas and arbiter from one another. |

A run is calm (10%), has up to four single faults with recovery between them (45%), or has up to
twelve that overlap (45%). In half of each kind, an operator also keeps asking for switchovers.
Faults strike the keeper too. In 30% of the runs with overlapping faults they all befall one machine (`only_faulty`), and no operator helps.
Some of those faults last until the other machines have served the clients to the end (`faults_may_last`).

With `--set restarts=true` and storage, the operator orders `abreast restart` up to three times. The server's books stand for its files, so P2 must hold across that.
No order is carried out twice, no replaced server comes back, and no old connection goes on. In calm weather each order is carried out, and each client is sent a RST.

With `--set crashing_requests=true`, storage and overlapping faults, each client crashes the server twice. No other connection may then be reset, and the server may not be started anew. `--set kills_in_trials=true` adds two kills from outside, each in an innocent client's turn.
With `--set datagrams=true` the guest also sends UDP. With `--set storms=true` a few miscompares make [the twin rest](../docs/internals/checkpoints.md#a-storm-of-races).

With `--set writers=race` the server has a thread for each connection, which sleeps on a full send buffer, and twins wake at different ACKs. That must cost no takeover.
With `--set "writers=one hangs"` one of the primary's hangs as it wakes, and P3 must hold. [Their tests](../tests/sim/CMakeLists.txt) have the other options that these need.

With `--set deploys=true` the operator also keeps deploying, and most faults are aimed at the steps of that. Two deploys in five meet a build that resets every connection, wipes its books, and then exits, hangs or stores nothing.
Beside the usual checks, no guest may run on the image of another release, a rollback must restore the very image, and no build from before an accepted one may serve.
The operator also keeps signalling the server, and no primary may serve without a signal that was confirmed.

### Sick machines

A fifth of the runs with single faults have a `Sickness` instead. For up to 4 s one machine has one of these, and then it mostly dies. The state must survive.
With a script's `sickness.must_not_prevail` it may not put its sound partner out, either.

| ailment | |
|---|---|
| a card fails | The one that carries both its clients and its link. It still reaches the arbiter, and with a script's `sickness.reaches_keeper` the keeper too. A primary's may still pass ARP. With a script's `sickness.ip_lost_percent` it passes some IP too, and `gateways_echoes_per_second` limits the gateway's answers to pings. |
| loss | That card loses 30 or 50% of the frames. |
| bit errors, a slow card | That card loses 15% of large probes, or takes 0.5 ms for each. The link is thin meanwhile. |
| a stutter | It stands still for 40 to 95 ms at a time, and runs for 5 to 30. |
| a crawl | Its guest is starved of the processor. |
| a starved copier | The thread that sends or receives its image gets no processor. |
| a pause | Its replica stands still once, for up to 300 ms, while its kernel runs. A backup must keep its place. |
| deafness, muteness | Only ARP reaches it, or leaves it. A mute primary must have gone within 1.5 s. |
| a failed disk | Its guest resets each client that sends a request, and exits within 2 s. A backup that a checkpoint has had to mend must not count as protection. |

### Overloads

With `--overload` nothing fails. Seven clients ask steadily, and for 0.5 to 6 s one of these lasts.

| overload | the true reasons for a new epoch |
|---|---|
| One machine's network, or both, gets 1.05 to 1.5 times what it carries. In 30% of these runs the backup is killed too, and restarts. | the network is full |
| One guest is 6 to 100 times slower. | that replica is slow |
| Both guests are 4 or 8 times slower, and one perhaps 30% slower still. The primary's may have been 2 or 4 times the faster all along. | the backup is slow, if output has been held near rule 8's deadline |
| Both are slower, but only while their writes are tracked. | none (rule 22) |
| The link carries 2 to 50 kB/s, but heartbeats pass. | the link, or the guest's writes |
| The guest writes more than the link carries. | none (rule 22) |

The summary counts the runs that reached each step of [the controller's ladder](../src/protocol/flow/controller.h), and each of its reasons.
With 600 runs or more, as in the test `sim_overload`, it is a failure if any was not reached.

### What is checked

P1 to P8 and the numbered rules are in [promises.md](../docs/promises.md).

| check | when | what must hold |
|---|---|---|
| P1, P4 | each frame | Its bytes, ACK, SACK blocks, window, FIN or RST are in the memory of the primary and the backup. No offer of window is taken back, and no timestamp goes back. |
| P2 | each frame | No place in a stream is ever sent with two values. None is skipped, except after a takeover, a lapse of a lease, or a join beside a disk or a keeper: so a primary that goes alone first sends again what its backup held. |
| split | each segment | An answer that fits one segment and the window, with nothing queued beside it, reaches the client whole the first time. |
| reset | at the end | Each RST of the server's has left, unless a lease ran out while it was on its way. A client that may be reset sends keepalives only if the network has lost something. |
| P2 | at the end | A last client asks for the server's ledger. Replayed on a single server, it must give every byte that any client got, with no request done twice. |
| P2 | at the end | The issuer has been told once of every request that the ledger says it should, and of no other. |
| P1, P2, P7 | each datagram, with `--set datagrams=true` | Every replica and disk that counts has made it, and it leaves once at most. Its answer arrives once at most, unless the network repeats frames. In calm weather none is lost, unless the pair changes. |
| P3 | throughout | No link to the issuer is reset. No client is reset unless the ledger says that the server did it. Under single faults nobody stalls for 2 s. |
| P3 | each frame of a backup's | No keepalive but the server's own has an ACK number from which a forgetful NAT could make a RST that the guest would believe. |
| protected | throughout | Under single faults, a pair whose backup is cut off from clients or the arbiter stops saying so within 1.5 s. |
| alarm | throughout | Under single faults and overloads, a backup is said to be unheard only if some backup's frames were kept from the clients. |
| P5 | each segment | One machine releases at a time: a primary until a joiner's first cut, then that backup, and never one whose successor has begun. |
| P5 | each frame, ARP too | The sender has a lease from its peer that is no older than the timeout which the heartbeats ask for, or its primary is alone in the record and wrote it within 750 ms. Each epoch is won by a member of the one before, or by a recovery. |
| P6 | throughout | The record names nobody without state, and nobody discards the last state. One that is asked to stop needs an intact disk, or a living primary that has put it out. A single fault never loses it. |
| P7, P8 | each frame | Two machines hold all of it, one of them whole: by their disks and tails, or without storage by their guests and tails. If the second has only a tail, some other machine can go back to a commit that this fits. A machine that a fault has robbed counts with what it had then, until the pair is protected again. |
| P7 | each new primary | It has every byte and ACK that has left, unless an operator has revived it. |
| P7 | with storage | A sample of checkpoints is looked for in what the files would be after a loss of power. What a recovery loads is that checkpoint, byte for byte. |
| P8 | throughout | Once the three seats are taken, and if faults have robbed only one machine since the pair was last protected, the service returns. `released_alone_bytes` stays 0. |
| revival | after one at a split arbiter | The other side's leases go by its own arbiter. Its primary falls silent when it is told, and keeps its state. Each connection gets what a single server would have sent, by one side's ledger. |
| rule 21 | throughout | Only a member of the pair becomes the standby, and it keeps its guest until a keeper has a later commit. |
| assertion | throughout | No replica reports a bug of its own. |
| restore | with `--set needs_no_revival=true` | The record comes back without a revival. [Its script](../tests/sim/aims/missed_standby.script) has both replicas outlive the loss, and the operator then waits for 3 s. |
| twin | throughout | The record names no joiner that has yet to finish its first install, in which a real one checks its files. |
| contract | throughout | Segments carry timestamps just when the client offered them, and echo none from the future. No primary refuses its backup's message, until a run's first switchover. Guests are told of each switchover, and of their backup. |
| replay | each takeover | All that the backup heard in the last 1.4 s reaches its guest before anything that was sent later than the takeover. On a sound network, the replay holds no more segments than the guest had missed, and so none of a client's repeats, but for any that overtook a late relay. |
| hearing | throughout | The status never says that the backup hears if either replica is flooded nothing. Nor does it while the network is congested. With a gateway and no fault, it says so within 1.5 s. No frame comes from the shared MAC address. |
| image | each install | The backup's memory equals the primary's at the cut. With three machines that includes warm spares, whose feeds are struck at each step. |
| held | throughout | Under single faults and overloads, no byte that the primary's guest has sent waits for 1 s, while that primary runs and the arbiter answers. |
| blame | each new epoch | Under single faults and overloads, a reason of the controller's is true of the overload, or of one of the last two faults. So a partition is never blamed on the guest's writes, nor a full network on silence. |
| congested | in an overload | The status says so within 2 s of a queue of 40 ms, and never 2 s after the last queue. |
| needless | in an overload | A full network costs no backup while a round trip takes under 200 ms, nor does a load that is too much for both guests, unless output has been held near rule 8's deadline. |
| queue | in an overload, with `--set link_has_own_network=true` | If the spare is warm, and only the primary's packets queue, for 150 ms there and back, it has gone within 600 ms. A new pair gets 2 s more, so set `overload.begins_after` too. |
| collapse | in an overload | Once the load fits the network again, its queues are empty within 5 s. |
| sick, swap | in an overload | A primary that crawls goes within 1.5 s, with no stall of 2 s, and its twin never does. Nobody takes over from a replica that doesn't crawl, unless one batch has outlasted what the fast profile allows, or three machines try another pair, once. |
| recovery | after healing | The pair is protected again, clients finish, and connections, offsets and held bytes fall to 0. |
| calm | at the end | The pair never came apart. Twins with no excuse to differ had no miscompare, and no forced checkpoint but for a connection that only one evicted. |

### Where the checks stop

- **A replaced primary may speak until its last lease runs out,** if its backup's withdrawal doesn't reach it. That is only ARP,
  and segments that the backup had released.
- **A primary that sees its link close doesn't wait for its backup's lease.** If the backup is alive and has yet to see that, both
  may send for that long. What the backup sends is checked to be in the primary's state.
- **A guest's repeats are joined only as far as they wait together,** so a small write that was lost may come in pieces.
- **Stalls are not limited:**
  - after a blackout, when clients lose or reorder packets, or when a pause setting says to pause;
  - when a primary's path to the clients is cut and there is no gateway, or a mute primary has no backup or no gateway;
  - when a lone primary's path to one client is broken, or a mute machine or a broken path meets switchovers or has lost a RST;
  - until the pair has recovered from a switchover that paused just as the arbiter failed for everyone, or while the arbiter was flaky. A switchover that pauses for an arbiter that has been gone for two `peer_timeout`s is not excused.
- **In an overload,** stalls are not limited while the network is full or both guests crawl. A lone primary need not say `congested` while its queue drops a third of all frames.
  The link loses nothing in a full queue, the arbiter's requests don't pass it, and frames are not paced: a slower pace is seen to be ordered, but has no effect.
- **A fresh seed can still fail.** Seven clients stand for a crowd, so by their ill luck one overload in several million [should fail `collapse`](bugs/80-a-simulated-network-drains-too-slowly.md).
  [Bug 124](bugs/124-fresh-seeds-still-fail-now-and-then.md) has the rarest failures that were found, and how many seeds have passed since.
- **Until all three seats are taken and something has been answered,** the loss of a machine may stop the service. Until the pair is protected, the primary's may stall clients for longer than 2 s, and the arbiter's is a second fault.
- **A stale state is excused in three cases,** which the summary counts as limits, and the run ends there. One disk is put back and a second machine is robbed, and no machine that can be asked knows of a later commit.
  Or a voter's disk and the arbiter go back together, while the third seat is silent: beside a stale replica that has lived on, or to the last moment at which that wrote. Or the arbiter forgets a revival before the other two seats have heard of it.
- **Two histories are judged only by their clients.** After a revival at a split arbiter, a run with dials, datagrams, deploys, restarts or crashes ends, and counts as a limit.
- **No fault lasts** if the settings say to pause for it, if it takes a gateway to show it and there is none, or if it breaks the path to only one client.
  Muteness and a blocked lane last only by themselves. To a primary that can't get a backup, the first looks like a dead gateway. One that has lost etcd and its image's lane keeps a backup that sees nothing wrong.
- **`revert` leaves the machine's memory as it is.** So it shows that the machine finds out and stands down, and that the others go on. It doesn't show what an older process would do until then.
- **An operator helps** once faults have robbed two machines, but never if all befell one. In 40% of the other runs with overlapping faults, a hasty one revives the latest replica as soon as a status mentions that.
  Nobody runs `restore-record` where no replica lives, so a record without seats must not be lost.
- Not run here: `src/daemon/loop`, `src/io`, the real guest and its TCP, solo mode, and hostile peers. A fleet's
  agents have [a small simulation of their own](../src/protocol/fleet/simulated_fleet_test.cc); `ABREAST_FLEET_SEEDS` lengthens it.
