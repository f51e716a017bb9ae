# An independent review

Done by someone who wrote none of the system, with clients and judges of their own: `./run audit`. The figures are from
16 cores shared with other work.

## What is promised, and how it was checked

| promise | check |
|---|---|
| P1, P4 | Every card's answers are replayed in order of sequence number against a model, digest included, and must also fit the order of real time. A second guest chains cycle counts, so every answer there truly differs. |
| P2, rule 1 | Each answer is compared field by field, and each download letter by letter. In the capture, bytes sent twice must be the same. Every connection must end as its protocol says. |
| P3 | No reset, and no wait for a byte over 2 s. Connections idle through every fault must still work. |
| P5, rules 9, 10 | In the capture: nothing, not even ARP, from 1 s after everything is cut; and no new byte from a replaced primary. |
| P6, rule 12 | After each undoing the pair must be protected again. Later faults promote the replica that rejoined. Dials during faults must succeed. |
| Rule 2 | In the capture, no acknowledgement is ever taken back. Uploads of up to 300 kB cross failovers. Windows are not checked. |
| Rules 3, 4 | Connections last through six failovers. Clients redial from one port, after a reset or after vanishing silently. |
| Rules 5, 6, 7 | Mismatches force checkpoints throughout. `test_images.py` compares whole images, with each way of tracking. |
| Rules 8, 11, 13 | The stalls below, with a paused guest on either side and a primary cut off from clients. |
| Rule 14, [guests.md](../docs/guests.md) | Blocking, `poll`, `select` and edge-triggered guests that speak, close and reset first, set options, use timers, resize large blocks and write a log. |
| [protocol.md](../docs/testing/protocol.md) | A codec and a model written from the protocol alone. |

Only read, not run: the claims about security, `when_alone`, `when_arbiter_lost`, wipes and rollbacks of etcd, and the
limits on memory and connections. They have system tests of their own.

The last run had 97 faults in 8 trials, 11,441 connections and 143,213 requests, and P1 to P6 held. Run once by hand,
with 7 faults each, they also held for a Python server, for one that now and then computes at length, for a C server on
`ucontext` and stdio with 320 MiB of static data, and with 1% loss (longest stall 1,498 ms).

| fault | longest stall, ms |
|---|---|
| the primary killed, paused or cut off, or its guest killed | 208 to 211 |
| the same of the backup, or the link cut | 59 to 114 |
| the primary's guest paused | 318 |
| the backup's guest paused | 571 |
| the primary cut off from clients | 645 |

The judges can fail: `early_release` breaks P1 and P4, `stale_offset_after_failover` P3 and `missing_fence` P5. `lost_page` was
expected to break P4, but the backup keeps dropping out first, so it shows as a pair that won't stay protected: P6.

## Findings

1. **The authorizer declined every echo without field 41,** with code 30. The protocol's echo has only 7, 11 and 70. The
   server, its documents and our other clients all shared the mistake. The audit's first run showed 916 of them in 17,705
   requests. Fixed, with `AnEchoNeedsNoTerminal`.
2. **A write to a connection was not noted.** `keep_early_syn` stored its place in a connection that nothing else touched,
   so the write could be left out of checkpoints. With SYNs for an idle connection during a join, the images differed
   after the first checkpoint. The harm was a redial that waits for its SYN to be repeated. Fixed, with
   `test_syns_for_an_idle_connection_while_a_backup_joins`. No other write in `src/guest` was found to break the rule.
3. **Verifying could not see a missed write that both guests had made.** The first test for finding 2 passed for that
   reason. The backup now compares its shadow with the primary's image too.

Nothing that could give a wrong answer was found by reading `src/io/dirty`, `src/protocol/checkpoint`, `src/daemon/loop`, `src/protocol/replica` or
`src/protocol/lockstep`. No test makes the fault log overflow. In a build with its ring cut to one page, the four image tests that
were tried still passed.

## Promised, but not quite true

- **Rule 11,** a takeover within 200 ms, holds when a machine falls silent or a guest dies. A hung guest is given 300 ms, and
  a lost path to clients 250 ms, before one begins.
- **`serving`, and so `./run lab up`,** means that the guest has blocked once, not that it listens. A server that slept for
  2 s before `listen` refused the first client after `up` had returned. (Since fixed.)
- **Payload stays off the disk** as far as `abreast` goes. The audit's own records hold its made-up cards in full.

## A reading of the mirror, the fleet and the host

By a third reviewer, after sweeps, lanes, packed words, fleets, overlays and switchovers had been added.

| found | how it was shown | fix |
|---|---|---|
| **A write could be left out of every checkpoint.** A sweep also protects the pages between those that it is for, so their faults are the only sign of them. When the fault log overflowed, a scan stood in for it, and a scan doesn't find a protected page. It takes about 260,000 faults unread during a sweep: a guest that rewrites a GiB while the link holds the sender up. | `tracking_test` does that to a real guest: 999 pages were wrong. An overflow without a sweep lost none. | After an overflow, all existing pages of an unfinished sweep are given again. |
| **`systemctl stop` could lose the state.** A lone primary waits for a backup before it ends, and the unit let systemd kill it after 90 s. | By reading. | No time limit on stopping. |
| A switchover could split the pair, if the old sender had yet to read the answer to its last offers. The receiver that took its place found that answer to be nonsense. | With the sender made 30 ms late, under shared churn, 20 of 25 switchovers did. Without the delay, none of 80. No answer was wrong. | Answers from before a turn are skipped: 0 of 25. No test keeps the delay. |
| An echo with an absurd time overflowed the round trip. | `tools/fuzz`, on its seeds | The time is clamped. |
| `tools/sanitize thread` no longer built, and `config_test` failed. | | Both mended. |

Lanes have a test of their own now, and the fleet's board a fuzzer. Packed lines were already under the `delta` fuzzer.
`./run test` holds `src/` to the order of folders, and the "no I/O", of [the architecture's table](../docs/internals/architecture.md).

| bug put in for one run | test that failed |
|---|---|
| One page of each swept stretch is forgotten. | the sweeps in `test_images.py` |
| The backup never asks whether its guest is stopped. | the stopped backup guest without tracking |
| Spares claim no place after the first epoch. | ten pairs, and fifty |

**The audit waits 0.8 s between faults, and the lab's schedules 1.1 s.** The audit is not wrong, and is left as it is. The
longer wait keeps one dial from meeting two faults, which P3 excepts. But the audit doesn't time dials: only sends and
receives count towards its 2 s, and its background load opens no connection after the start. So it can't fail for that
reason, and it is now the only test of faults 0.8 to 1.1 s apart. How long a dial takes is judged by the lab's tests alone.

## Tests that were changed after they failed

Checked by someone who wrote neither the tests nor the changes. With the simulator tightened as below, seeds 1 to 60,000
pass, and the longest stall under a single fault is 819 ms. None of the changes was found to hide a broken promise.

| change | was the old check wrong? | is the new one as strict? |
|---|---|---|
| Simulator: gaps on the wire | Yes. | It allowed any gap. Now only in a stream that has been through a takeover, or was open when the fence dropped a frame. (Allowing only takeovers failed 5 seeds in 30,000, and the fence explains them.) |
| Simulator: a named backup gives up | Yes, for one that can't know that it is named. | It was excused until its own first write. Now the excuse also ends once both report protection. |
| Simulator: rollbacks | Yes. The loser can't tell one from a dead peer. | Yes. It is a real limit of P5, and `promises.md` says so. |
| Simulator: when a pair begins | Yes. The promises start at `protected`. | Yes. The primary is still killed from the enrolment's write on. |
| Simulator: a slow link's end | Yes. Delayed messages made two faults of one. | Yes. Stalls are still limited in the extra 300 ms. |
| Simulator: ACKs as progress | Yes. | No: ACKs of later requests could hide a withheld answer. Now they count only while the first request that is owed an answer is still arriving. |
| Simulator: the operator | Yes. A replica that was left behind needs a restart. | No: after one wipe the operator stayed, and would have mended later rollbacks that the pair must mend itself. Now, under single faults, that help ends once it has recovered. |
| Cards in logs | Yes. Verifying stalls with no fault at all, and `promises.md` excludes it. | Yes. Failovers keep the 2 s limit, and the search now covers the verifier's complaint. That test no longer fails over while verifying. |
| The soak's 10 s for each GiB | Yes. No time is promised for a join, and a copy grows with the guest. | Yes. Up to 1 GiB nothing changed, nor did any limit on stalls. |
| Audit: `lost_page` as P6 | Yes. The pair is never steady, so no fault is injected. | No: nothing then showed that the judge of P4 can fail. Now `early_release` must break P4 too, and did 39 times. |

The rest of the history of the system tests, model, audit and fault benchmarks loosens no limit, timing, workload or seed.
The `slow-backup` benchmark now starves the guest instead of stopping it, because a stopped guest is dropped for another reason.

## Findings from reading the work on speed

None loses data. All were fixed, or are now stated.

| found | fix |
|---|---|
| The wait of the last frame was remembered while the port was idle, so a healthy backup could be dropped as crowding out input. | An empty port means no wait. |
| Slowed ticks during a join could keep a request that sleeps waiting for over 2 s. | Ticks are slowed only while no client has spoken for 3 s. |
| A throttled guest slept, and so never protected the pages that the cut was waiting for. | A long queue wakes it. |
| A segment sent again with more data or a FIN counted as a repeat. | Its length and FIN count. |
| Overload can cost the pair its backup if each request dirties several pages. | Stated in [overload](overload.md). |

## Repeated after the last fixes

By a second reviewer, who wrote none of the code, in a clean clone of e46c1d5, on 20 cores shared with other work.
**P1 to P6 held in every run,** and the audit caught all four planted bugs.

| run | faults | the audit's connections, requests | longest stall under a single fault |
|---|---|---|---|
| `./run audit` | 97 | 11,749, 143,792 | 886 ms (periodic mode), otherwise 658 ms |
| the main job, 16 kinds of single fault | 16 | 7,432, 79,668 | 713 ms |
| the main job, the primary killed and everything cut twice | 3 | 1,477, 15,837 | 360 ms |

For the main job, a throwaway script ran the audit's trial with 4 GiB of cards at `--inject all`, a background load of
40,000 connections and 60,000 requests/s, and 40 s allowed for a join (they took 2.3 to 5.9 s). That load checked 10.6
million answers: none wrong or missing, and no reset. A first attempt doesn't count: the script asked for cards that
don't exist, and the load rightly complained of code 14.

Cutting everything for 2.4 s, which is no single failure, kept some of that load's clients waiting 6.6 s. That fits
Linux's fifth retry, so some of those at 3 s were probably lost in the rush. This was not looked into.

The audit doesn't judge offered windows, how long a dial takes short of 15 s, or the background load's packets.

**New promises** are in `architecture.md`. Its layers, its 120 ms and its order of joining match the code. But:

- A sick primary is silenced by the backup's withdrawal, not by its vote having run out before the failover begins.
- Its count of threads leaves out up to six that touch pages ahead of a first copy.
- The README links to `docs/performance.md`, which that commit doesn't have.

`serving` now does wait for `listen`: a server that slept for 2 s first answered the first client after `up`. That change,
and losing a guest that writes between batches, came without tests of their own. (Both have one now.)

| changed test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The delay line's order (d14aa69) | Yes. With the neighbour unresolved, 115 of 600 bursts arrived out of order, and a capture showed each of them already so on entering the line. With it resolved, none of 600 did. | Yes. The same 200 datagrams meet the same assertions. |
| Case 12 (65a9f27) | Yes. Its guest spoke with no batch, which now loses the guest. Without that rule the old test passes. | Yes. The assertion is the same, and fails when the proxy is made to pass "SACK permitted" on. |

## Servers that nobody here wrote

The runtime, the launcher, the doctor and the comparator were read whole, by someone who wrote none of them. Each fix has a
test that failed first.

| found | fix |
|---|---|
| A call or a preemption could overrun a coroutine's small stack, silently. | [The runtime has its own stacks.](a-stack-for-each-threads-calls.md) |
| `MADV_DONTNEED` zeroed a mapped file, and shared anonymous memory. A server that only meant to drop a cache then read zeros. | Those keep their contents. |
| `mremap` grew a file's mapping with zeros. | It is refused. |
| A file that only a blocked reader kept open kept its watch of a closed epoll, and then wrote to freed memory. | Such files are searched too. |
| The runtime's folders included one another in circles. | They are layers now, and `./run test` checks that. |

Nothing was found that leaks a machine's state across a restore, or repeats a draw. Three limits were not written down, and now
are: a library that finds the vDSO by itself, a single call that takes very long, and file locks between threads.

**Things that looked odd.**

- *Stalls of over 2 s through HAProxy, with 0.5% loss* and 200 dials a second: 8 runs of 14. Three were traced, and each was the
  client's own timer. Twice a SYN was lost in the failover and the next one on the wire. Once, for 4.2 s, a dial that had needed a
  second SYN lost its first request: Linux then has no round trip to go by, and waits 3 s. [The promises](../docs/promises.md) now say so.
- *memcached's miscompares* with 600,000 keys seem to be preemptions, and not only of the hash table's growth. There were 213, and 100
  with a table that never grew. With 250 ms of patience there were none, though on a busier machine and at a quarter of the rate.
- *nginx's slow handshakes* are Debian's OpenSSL. Bare nginx fills a core, nearly all in libcrypto, at 383 a second, and
  `openssl s_time` against `s_server` itself managed 252 for each second of processor time.

**Can the checks fail?**

| test | what was wrong | now seen to fail with |
|---|---|---|
| `sendfile` | It had no test. Now one is blocked across a failover. | an offset that doesn't move |
| A stack's overflow | Endless recursion ends in a fault with or without a guard. Now it is bounded. | no guard pages |
| Signals from outside | The server had no handler for them to reach. Now it has. | an outside `SIGSEGV` passed on |
| memcached's chains | Under `early_release` the wait for a miscompare fails first. A second test now meddles with a counter. | that, and `early_release` without the wait |
| Redis | It caught `early_release` only with a delay on the link, so it now has 5 ms. | `early_release` |
| wrk and curl | wrk's end had no time limit. Images are now verified too. | `stale_offset_after_failover` |
| Spinners; both gateways | | `early_release` |
| The doctor's good server, and missing privileges | | an inverted check of accepting |

wrk and curl still pass under `early_release`. nginx's twins never differ there, so this seemed to leave nothing wrong to see.
That was [half the reason](#the-tests-and-tools-read-whole).

| changed test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The simulated guest evicts the oldest in TIME_WAIT | Yes. Twins that had to agree chose by a table that their own timers had ordered. The real guest evicts none, and ends TIME_WAIT by the agreed clock. | No: twins no longer forgot different connections. Where they may differ, each now takes the oldest or the newest by chance. 10,000 seeds passed, with 5,937 evictions of the newest. |
| SYN-ACKs dropped in the switch | Yes. With no Abreast at all, Linux forgot a handshake within 1.6 s when its output hook dropped the SYN-ACK, and kept it when that was lost later. | Yes. It now also checks that two links are half open. |
| Case 10 | Yes. It held that nothing can dial. | Yes. Its old assertion is in `GuestCannotDialUnderAClientsNameNorAnswerUnderItsOwn`. |
| Case 12 | Yes. No next hop now means a dial. | Yes. The assertion is the same. |
| `posix_checks escape` | Yes. Files may now be made, and an early fork is fatal. | Yes. `files_test.cc` checks the disk and both forks. `setuid` is now checked by name too. |
| The port's filter for ARP | Yes. It now hears less. | Stricter: one more frame must not be heard. |
| Seven connections for a link | Yes. A link has seven. | Yes. With too few, the dial that must succeed would fail. |

## The tests and tools, read whole

By someone who wrote none of them, looking first for checks that can't fail. None had been hiding a bug in Abreast.

| found | how it was known | now |
|---|---|---|
| wrk times only answers that come, so a stuck connection went unnoticed while others were served. | With all 32 stuck for 6 s it reported no error, and 8.4 ms at most. | Each connection must receive more within 2 s, as the kernel counts it. |
| nginx passed under `early_release`, since a kill on a quick link takes no request away from the backup. | A kill with 20 ms on the link was tried once, and missed it too. | `cut primary`, which then goes on hearing clients. It was caught in 9 runs of 9. |
| Case 8's foreign output was written when a guest may not speak at all. | It passed with a sound packet. | Both guests write it during a batch, and a sound one must leave. Case 16 got such a control too. |
| If a capture's thread died, its empty record passed for silence. Likewise the audit's tcpdump, and a benchmark's watcher. | By reading. | The error comes out of the block, as taking the cable down showed. The audit also prints what tcpdump missed. |
| A refusal's expected word, such as "etcd" or "record", is also in the test's folder, so any sentence with that path would match. | By reading. | The test's name is taken out first. |
| No image differing also passed if none was verified, and memory was bounded if it couldn't be read. | By reading. | Both must be above zero. |
| Spin searched the default model if a `-D` was misspelt. No test had one, and the counts of states are as listed. | By reading. | Unknown names are refused, and so are bounds that overflow the model's fields. |

**The wait for a machine to boot (755888a) leaves every test as strict.** It waits only between `restart` and the end of the lab's
own clearing up, before `abreast` starts: 53 to 63 ms in three tries, and not at all for a machine that is still killed, or for the clients.
A command run in that time was killed or had no network, which no test expects. Clients time the stalls, and the wait doesn't touch them.
The only limit that starts later is the 60 s of one `abreast wait`, which is no promise. A machine that never boots is an error.

**On two cores** (`taskset`, on a large and busy machine, at e7e273a), the demo passed with a longest wait of 354 ms, and so did 40 of 41
system tests, the million responses and the SYN flood among them. Fifty pairs did not come up in 180 s: an idle replica takes 3.4% of a core, and there are a hundred.
That test is unchanged, and passed on eight cores. `hardware_concurrency()` said 32 under `taskset`, so the load would have spun, and the simulator
and the threads that fill memory would have been too many. All now ask `usable_cores()`.

## The closing audit

By someone who wrote none of the system, at 2f72e0f, with `./run audit` given switchovers, SIGTERM and the main job. **P1 to P6 held.**
The main job's trials had 16 cores of a machine whose load average reached 64, so their stalls are no benchmark.

| trial | faults, switchovers | the audit's requests | the load's answers | longest stall, ms: audit, load |
|---|---|---|---|---|
| the nine usual ones | 108, 4 | 177,026 | | 663 |
| `main-lasting` | 16, 0 | 70,190 | 6,650,880 | 646, 1,358 (`cut clients`) |
| `main-planned` | 11, 4 | 65,789 | 6,466,533 | 657, 852 |
| `main-planned` again | 11, 4 | 66,065 | 6,695,689 | 390, 448 |
| `main-outage` | 2, 0 | 10,459 | 1,528,658 | 328, 1,668 (a kill 4 s after the outage, which itself cost 3,781) |
| `main-churn` | 4, 1 | 34,393 | 3,719,976 | 322, 665 |

No answer was wrong or missing, and nothing was reset. The four planted bugs were caught. The tests of fleets and of Debian's servers
passed, and so did 100,000 seeds of the simulator. On that busy machine clients waited 41 to 68 ms around a switchover, and 480 ms around
the one with churn. The command printed less, 18 to 41 ms and 54 ms: it doesn't count the queue that a pause leaves.

**The audit's new parts were wrong twice.**

- It booted a stopped machine 2.3 s after SIGTERM, when that had yet to end, and so never booted it. With 4 GiB, ending took 0.8 to 2.5 s.
- It called P5 broken when a primary yielded, and rightly took over again 0.23 s later as its successor's guest died. The capture
  shows each silent before the other spoke. One such return is now allowed in each race. The same capture then passes, and fails
  if it is forged so that both speak in turn.

Someone else read both changes, and the added wait below, and found them as strict: the judge forgets the former speaker only once in each race.

| changed test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| Core dumps: a wait between crashes | Yes. The logs show takeovers 1.032 s apart, which P3 excepts for a dial. | Yes. The search for cards in logs was the only other test found that could strike so, and now waits too. |
| Simulator: an operator undoes a switchover | Yes. Nine seeds in 100,000 do it, and every frame in them passes. | It was wider than needed. Now the silent successor must also have lost its state. |
| Model: an overtaken primary | Yes. Without the excuse Spin finds that run. | No: nothing checked that it never gets a vote. `overtaken_has_no_vote` does, and is the check that fails if it is given one. |
| Simulator: stalls when a switchover meets a failing etcd | Yes. It is a real limit, and stated. | No: it excused any such switchover, for the rest of the run. A backup made to ignore etcd's silence passed 10,000 seeds. Now only one that begins as etcd fails is excused, until it has recovered, and that backup is caught. |
| Simulator: evicting either end of TIME_WAIT | It had been too kind. | Stricter, and never where twins must agree. |
| The page's bar, on 100 Mbit/s | Yes. At 8 Mbit/s the lab's shaper holds over 130 ms in one queue, and ignores the heartbeats' priority: 48 joins failed in 22 s. With `pfifo_fast` under the same shaper, the first succeeded. | Yes. A real queue may do the same, so P3 now says so. |
| `--yes` after `--discard-state` | It now asks first. | Yes. The question and the refusals have tests of their own. |

## The last changes, read by someone else

The briefing before a switchover, the holding of offers, the restorer's map, pacing, the copy's window, and the tidying of the whole tree.
Nothing was found that loses data or gives a wrong answer.

**The table that a switchover passes on** was compared with the old primary's, every field, at the moment of yielding, in a build made for that.

| where | switchovers | connections compared | tables that differed |
|---|---|---|---|
| The simulator, 15,000 seeds | 59,114 | 206,851 | 0 |
| 15,000 more, with one connection in each part | 58,931 | 205,070 | 0 |
| A lab with a download and 3,000 connections, half of them redialling twice a second: lockstep, periodic, and 10 ms on the link | 180 | 556,536 | 0 |
| The simulator, with the last changes left out on purpose | 15 | 31 | 2 |

**Holding an offer** can't deadlock: the batch that it names has been sent to the backup, and never lies beyond a cut at which that guest waits.
`page_hashes_test.cc` now has a real guest show it. It fails without the holding, if a joiner or a periodic backup holds, and if an overwritten
guest doesn't say how far its image has come.

| found | how it was shown | fix |
|---|---|---|
| A command could still be carried out after its asker had timed out, if it had been waiting in the socket, as it does for a paused process. | `ACommandWhoseAskerHasGivenUpIsNotCarriedOut` | It is dropped if the asker has hung up. |
| A fleet's steward reported failure after 300 ms, and its replica would obey for 2 s. | A fleet's test, with the replica stopped for 0.8 s | The steward waits 3 s, but for the status. |
| Quick repeats of a lone answer also used up a SYN-ACK's five in 1.3 s, not 3.4 s. After a longer break, a client whose ACK was lost and that waits to be greeted would hang. | `TheFewRepeatsOfASynAckOutlastABreakOfThreeSeconds` | A SYN-ACK backs off as before. |
| An expired question came back as an answer, which would have emptied the page's history. | By reading. | It is an error again. |

One gap is left. The socket's commands are taken in turn, so behind two others and a stuck main loop, one can be read just before its asker gives up.

**Every changed test is as strict as before.** Case 8 no longer counts ARP, which a healthy primary may send, and now counts all else. A `SIGSEGV` from outside left `processor_test.cc`, but `threads_test.cc` has it.
The control that needs `early_release` to strand a connection passed 12 runs of 12, half of them on four cores with three busy loops. Killing the audit's tcpdump fails the audit.
Frames that it merely drops are printed, and fail nothing.

## The last audit

By someone who wrote none of the system. The list of promises was made again from the documents, and [promises.md](../docs/promises.md) gained those
that it lacked. The judges were read first, for violations that they could miss.

| could be missed | now | seen to fail with |
|---|---|---|
| Frames that tcpdump dropped, or had not yet written, passed for silence. | None may be dropped, and every byte that a client got must be in the capture. | a tiny buffer; one frame taken out |
| Offered windows were not judged (rule 2). | None may be taken back. | one forged frame |
| In a trial with an outage, the background load's stalls were not judged at all. | Its timeline is, but for the outage and the requests that it delayed. | the outage left unexcused |
| No trial had pacing, a copy that gives way, shared churn, loss, or switchovers under downloads. | `paced`, `crowded`, `offers`, `lossy`, `paced-downloads`, `main-offers`, `main-paced` | |

**A copy that gives way is slow.** At 6fdb63f, at the main load, with a third of the witness's probes dropped, two joins took 25 and 29 s, against about 3. No client
waited over 381 ms. But the pair is unprotected meanwhile, and its note says that the guest writes too fast, which is not the cause.

**At 8230570, P1, P2, P4 and P5 held in every trial, and no answer was wrong. P3's 2 s was missed in three of the six at the main load.** Each was run once,
on a Xeon's 32 cores, those at the main load by themselves. Nothing was reset or left unanswered. 100,000 seeds of the simulator passed, and the four planted bugs were caught.

| trial | faults, switchovers | the audit's requests | the load's answers | longest stall, ms: audit, load |
|---|---|---|---|---|
| the fourteen usual ones | 161, 20 | 347,699 | | 931, 828 |
| `main-lasting` | 16, 0 | 68,566 | 6,824,504 | 657, 1,473 (`cut clients`) |
| `main-planned` | 11, 4 | 65,953 | 6,417,826 | 571, 616 |
| `main-paced` | 15, 4 | 84,205 | 8,493,135 | 664, 1,142 |
| `main-outage` | 2, 0 | 10,851 | 1,707,093 | 474, **3,569** |
| `main-churn` | 4, 1 | 72,762 | 8,331,572 | 1,586, **13,346** |
| `main-offers` | 4, 1 | 49,906 | 6,046,333 | 1,409, **7,633** |

- **With churn, the pair did not carry the load while it was protected.** In the second after a join it mostly served 35,000 to 45,000 of the 60,000 requests.
  A fault then stalled clients for 2.9 s with local churn, and 2.9 and 7.6 s with shared. The 13.3 s had no fault: it followed a join, a drop of that
  backup, and a second join that failed. Joins took 11 to 18 s. `main-churn` had passed at 2f72e0f, with 665 ms. Whether the code or the machine has changed is not known.
  The audit also counts a load that fails against P6, but these failed only for their stalls.
- **A client remembers an outage.** The 3.6 s was a kill 4 s after one had ended. Without timestamps, Linux keeps a timer that has backed off until
  its next exchange succeeds. In a small lab, 4 s after such an outage, `ss` showed 172 of 4,000 idle connections with a timeout of 2 s or more. Earlier audits did not judge this stall.

## After the last fix

The audit was repeated at bb92f49, which gives up a backup once input has waited 100 ms, not 250. The reader wrote neither the system nor the audit.
Each trial was run once, on the same 32 cores, those at the main load by themselves.

**No answer was wrong, nothing was reset, and no single failure stalled a client for 2 s. But `main-churn` failed, and the run does not show any of the three earlier misses to be cured.**

| trial | verdict | faults, switchovers | the audit's requests | the load's answers | longest stall, ms: audit, load |
|---|---|---|---|---|---|
| `main-churn` | **failed P6: unprotected after the start** | **0, 0** | 13,064 | 1,694,748 | 203, 707 |
| `main-offers` | held | 4, 1 | 23,846 | 2,568,990 | 343, 296 |
| `main-lasting` | held | 16, 0 | 62,866 | 6,201,536 | 646, 723 |
| `main-planned` | held | 11, 4 | 63,052 | 6,052,325 | 375, 350 |
| `main-paced` | held | 15, 4 | 73,354 | 7,324,970 | 666, 1,476 |
| `main-outage` | held | 2, 0 | 9,870 | 1,616,974 | 341, 361 (3,780 in the outage itself) |
| the fourteen usual ones | held | 161, 20 | 340,846 | | 694, 701 |

- **With local churn the pair did not stay protected.** It gave up its backup three times, 5.6, 0.3 and 1.1 s after a join, so the audit never struck.
  Stalls were short, but what a fault costs at that load is still unknown. The fix may not be the cause: shortly before, on this machine, the older 6ac1e7c
  also failed the trial ("unprotected after cut link", with stalls of at most 665 ms). One more run of 8230570's code had stalled for 2,063 ms.
- **`main-offers` does not show that the fix works.** It passed without the rule ever firing, and its joins took 2 to 5 s. It fired in no trial but `main-churn`.
- **`main-outage` drew the kill before the outage.** The 3.6 s came from the other order, and nothing has been changed that would cure it.
- The four planted bugs were caught, but `lost_page` only because its pair never stayed protected, and not by a wrong answer.
- **Not repeated:** the simulator, the model, the unit and system tests, and separate machines.

**From reading the fix.** None of these was tried, and none can cost a right answer.

- A backlog counts as shrinking if it falls by a tenth between looks. Looks are now 50 ms apart, not 200, so it must fall about four times as fast, and a guest that is
  slowly catching up may lose its backup. The unit tests still step by 200 ms, and can't see that.
- Anyone who sends over 5,000 SYNs a second keeps the rule patient for as long as they like. That is about the old behaviour.
- The backup need not be gone before clients send again, at 200 ms: see the 707 ms above.

**From reading the audit's last change (4128928).** No check of an existing trial is looser. Its new ones have three gaps. `lossy` judges no stall at all.
The load's timeline is excused until the last request that an outage delayed is answered, however late that is, along with any wait that overlaps that time.
And the timeline's `connect_max_ms` is not read. The promises of the design and the README are all in [promises.md](../docs/promises.md).

## Closing the audit's gaps

By someone who wrote none of the system, with the system as at 548a849, on 12 shared cores. No limit, timing or workload became looser.

| gap | now | seen to fail with |
|---|---|---|
| `main-outage` could draw the harmless order. | Always a kill, the outage and a kill. Every trial's faults follow from a printed seed. | `idle-outage`, below. (`main-outage` itself was not run.) |
| `lossy` judged no stall. | The median of every 100 ms must keep 2 s, and longer stalls must be as rare as loss makes them. | a median of 2.5 s; three stalls of 3.1 s; two of 6.4 s; one of 12.8 s |
| An outage excused any wait, however long, and whatever overlapped that. | Both kinds of client must be answered at their first try after it. A request that queued behind those has 2 s from then. | a wait of 13 s; a queued one of 6 s |
| `connect_max_ms` was not read, and was always 0. | It is read, and the load dials 20 times a second in `lasting` and `idle-outage`. The closing inquiries' waits count too. | dials of 3 s, and of 13 s in an outage; a closing wait of 2.5 s |
| An unprotected pair ended its trial. | It still fails, and gets 30 s more to be steady. Then, for 15 s, any moment of protection will do, and the verdict counts such faults. Otherwise it counts those left untried. | a forged miss; `lost_page` |

The waits above were written into true records. As they came, those records passed.

**`idle-outage` fails P3.** In two runs, the kill after the outage stalled clients for 6.8 and 3.5 s. With the usual outage of 2.3 s it passed, at 1,667 ms: a small
pair resumes at once, so no client makes its fourth try, and no timer passes 1.6 s. So its outage lasts 4 s. A rest of 4 s follows, since without one the kill
met clients that were still waiting, and their stalls passed for the outage's. After an outage of over 3 s, a wait for a request that was sent in it counts as the outage's.

**The bound after an outage.** A client's timer is never longer than its wait so far plus its first timer, and the kernel may add an eighth. The service is given 1 s to
resume, which is this audit's choice and no promise. The next fault may come 1.3 s after an outage, and take a try: one client of `far` waited 7.6 s for that reason.
Moving the deadline with each fault let a forged 13 s pass, because faults come as often as tries. So a fault counts only if it came about halfway through the wait, where the last try but one lies.

**The bound with loss.** A capture among the clients can't tell what the line lost from what the service dropped, and never sees a lost answer. So the bound is one of chance.
A try fails 2% of the time. A stall of over 2 s takes four failures, or three for the tenth of requests that are assumed to meet a fault, and each doubling takes one more.
Each count may reach what Poisson's law exceeds once in 1,000 runs. For the load's 187,000 requests that is two stalls over 2 s, one over 4 s and none over 8 s. For the audit's own it is one over 2 s and none
over 4 s. A connection whose SYN was repeated starts from 3 s, and is counted apart. So are the waits that begin within 7.5 s of an outage's start, or before it has cleared: for those, only the median is held tightly.
In three runs the longest stall outside that time was 1,449 ms, and the longest median 275 ms.

**`lost_page` could not be caught by a wrong answer.** It lost the middle page of every small delta, and that is soon one of the runtime's or lwIP's. The backup's guest then crashes
at a checkpoint, mostly within half a second of joining, before it can be promoted. Three loads meant to fill the deltas with cards (4 million of them, on 10 connections) changed nothing.
Without mismatches nothing is installed, and the backup took over with no wrong answer. So the audit now prints what caught each bug, which here was "unprotected after the start".
Wrong answers are shown by `early_release`. The scenario of `test_the_load_catches_a_lost_page` had the same weakness: in two runs by hand the backup never took over, and requests went unanswered, but none was wrong.
So in a real image it now loses only pages beyond the first 328 MiB, where the authorizer's cards are. The test demands wrong answers, and got about 2,700 in each of three runs.
The audit demands that P4 break too, and it did, 2,268 times.

## The closing audit

At 6435657, by someone who wrote neither the system nor the audit. Each trial was run once, on a Xeon's 32 cores, those at the main load by themselves.

**Every promise held in every trial.** No answer was wrong, and nothing was reset or left unanswered. The four planted bugs were caught, `lost_page` by wrong answers, and 100,000 seeds of the simulator passed.

| trial | verdict | seed | faults, switchovers | the audit's requests | the load's answers | longest stall, ms: audit, load |
|---|---|---|---|---|---|---|
| `main-outage` | held | 851859 | 3, 0 | 14,365 | 1,882,133 | 320, 318 (2,700 in the outage itself) |
| `main-churn` | held | 134474 | 4, 1 | 28,838 | 3,307,725 | 337, 471 |
| `main-offers` | held | 668071 | 4, 1 | 28,978 | 3,068,728 | 408, 359 |
| `main-lasting` | held | 289948 | 16, 0 | 66,940 | 6,613,311 | 652, 806 |
| `main-planned` | held | 252466 | 11, 4 | 62,223 | 5,935,981 | 230, 392 |
| `main-paced` | held | 19896 | 15, 4 | 73,634 | 7,275,699 | 650, **1,576** |
| the fifteen usual ones | held | 756340 | 164, 20 | 343,092 | | 657, 1,380 (`lossy`) |

- **Pacing has the least margin.** The backup's guest was frozen, answers were held for 0.6 s, and the backlog took 2 s to clear.
- **With churn,** no backup was dropped without a fault, and eight joins under load took 3.5 to 4.9 s. Each trial is only 40 s of one machine, so it does not undo [the losses on EPYC](a-backup-that-skips.md).
- **Outages cost much more than their length.** One of 4 s cost 8.5 s. One of 2.4 s cost 7.1 s in `far` and 13.5 s in `lossy`, where failovers came just behind it. All are within the audit's bounds.
- **Not tried here:** clients without timestamps, which all of the audit's now have; the model, the unit and system tests; separate machines. No capture shows a RST sent twice by a takeover, so that rests on unit tests and the simulator.

**The capture's judge ignored timestamps.** A client silently drops a segment whose timestamp has gone back, and that would have shown only as a stall. It also skipped a keepalive that came
before a stream's first byte. Now a timestamp may not vanish or go back, an echo must be 0 or one that the port has sent, and such a keepalive's ACK and window count. One forged frame broke each check.
All 21 captures were judged again, and passed. They have few keepalives, since the audit's clients are seldom idle, and the load's packets are not captured.

| changed test | as strict? | does its reason hold? |
|---|---|---|
| The planted `lost_page` (4d388d2) | Stricter: it demands a wrong answer. | Yes. |
| The audit's order and bounds (54376d6) | Stricter, since those waits were not judged at all. One corner is wider: after an outage of over 3 s, a client that is still owed an answer from it has the outage's bound. | Yes. |
| A refused message fails a run (d015af5) | Narrower than its first form, but there was no such check before. Any switchover ends it for that run. | Yes. Excusing only a primary that had been replaced failed two seeds, 77405049161500 and 68399675082290, in which the refusal was right. That was not kept. |
| Restorations (3993692) | Wider by one case, a number used twice. The successor must still have lost its state without sending a frame. | Yes. |
| Two lives of a dialled tuple (8b3ed2b) | **Looser.** A RST with a wrong ACK passed for a stray, and escaped P1. Forged ones passed 500 seeds. Now they fail, and 300,000 true seeds pass. | Yes. |
| Eviction by name (017fa1e) | No check changed. Twins that may differ still evict differently. | Yes. |
| `crowding_test.cc` | Stricter: the old cases at the true 50 ms, and five more. | Yes. |
| Timestamps in the simulator, and case 12 | Checks were only added, and the case only renamed. | Yes. |

**Two small fixes were read** (e9ca19d, 42b5f43), and neither was found to reset a live connection or lose data. A RST is kept only if the survivor's own guest ended that connection, and any
checkpoint forgets it. On a tuple that has been reused since, it would have to guess the new sequence number. A switchover that is refused for doubt of the arbiter blames the backup in its message.
