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
