# The journal

One file for each key decision: the problem, what was tried, the numbers, and what went wrong. An entry that a later decision replaced says so at its top,
and older ones keep the words of their day. [The bugs](bugs/README.md) have a folder of their own.

## The design decisions

| question | decision |
|---|---|
| What is replicated? | [A process, with all of its state in one image](a-process-as-an-image.md), [its TCP](a-tcp-of-our-own.md) and [its files](files-in-the-image.md) included |
| When do twins agree? | [Their byte streams are compared](comparing-streams.md), and [races are left to checkpoints](races-are-left-to-checkpoints.md) |
| Who answers the client? | [The backup](release-from-the-backup.md) |
| Where is a checkpoint taken? | [At a marked batch of input](cut-as-a-marked-batch.md), [at the disks' pace](cuts-follow-the-disk.md) |
| What does it carry? | [The pages that were written](finding-dirty-pages.md), and of those [the words that changed](sending-words-not-lines.md) |
| Who may serve? | [Leases and an arbiter](the-second-vote.md), and [two of three seats](three-seats.md) |
| What if the backup is gone? | [Two seats still hold each answer](two-seats-hold-each-answer.md), and [a spare is kept warm](a-warm-spare.md) |
| What outlasts a power cut? | [A redo log of the shadow](a-redo-log-of-the-shadow.md), which beat [a log of the input](the-input-log.md) |
| What happens under overload? | [One controller](one-controller.md) slows the server, and [load never costs a copy](load-never-costs-a-copy.md) |
| How does a server use more? | [A process for each core](a-process-for-each-core.md), and [its own processes in slots](processes-in-slots.md) |
| What if the server has a bug? | [A crash is tried by splitting its input](a-crash-is-tried-by-splitting-its-input.md), and [costs no more than on Linux](a-servers-own-bug-costs-no-more-than-on-linux.md) |
| How is it changed or taken back? | [A deploy keeps the image](a-deploy-changes-the-process-and-not-the-image.md), and [a restore point copies nothing](a-restore-point-is-a-second-name.md) |
| How is it shown to work? | [A simulator](simulator.md), [models](spin-model.md), [planted bugs](planted-bugs-are-patches.md), and [a list of promises](promises.md) |

## Every entry, by subject

| | |
|---|---|
| **The protocol** | [the backup releases](release-from-the-backup.md), [header compression](header-compression.md), [parsing once](a-batch-is-parsed-once.md), [the main loops](the-main-loops-costs.md), [replay](replay-from-a-flooded-address.md), [one controller](one-controller.md), [load never costs a copy](load-never-costs-a-copy.md), [one large write](one-large-write-cost-a-copy.md), [a slower backup](a-slower-backup-sets-the-pace.md), [input merges](input-merges-in-a-backlog.md), [one queue](a-backlog-waits-in-one-queue.md), [a backlog merges](a-backlog-waits-where-it-merges.md), [a lease and the deadline](a-lease-never-outlasts-the-deadline.md), [comparing streams](comparing-streams.md), [small writes leave whole](small-writes-leave-whole.md), [offsets](offsets-from-the-incarnation.md), [the cut](cut-as-a-marked-batch.md), [leases and the arbiter](the-second-vote.md), [dialling out](dialling-out.md), [a dial's numbers](dial-numbers-rise.md), [GMAC for page hashes](gmac-for-page-hashes.md), [switching over](switching-over.md), [a timer that remembers](a-timer-that-remembers.md), [a resend echoes no timestamp](a-resend-echoes-no-timestamp.md), [SACK](sack-is-negotiated.md), [an unscaled window](our-window-is-not-scaled.md), [a mute backup](some-client-must-hear-the-backup.md), [UDP and DNS](udp-leaves-at-most-once.md), [the doctor's client](the-doctor-runs-a-real-client.md) |
| **The last copy** | [three seats](three-seats.md), [the end of a turn](a-claimant-gives-way-at-the-end-of-its-turn.md), [two seats hold each answer](two-seats-hold-each-answer.md), [a keeper is a process](a-keeper-is-a-process.md), [a fleet's upgrade](a-fleet-passes-through-a-store.md), [a second seat has the program](a-second-seat-has-the-program.md), [a slow joiner makes way](a-slow-joiner-makes-way.md), [a late enrolment](a-late-enrolment.md), [a whole log is a base too](a-whole-log-is-a-base-too.md), [when a service is down](when-a-service-is-down.md), [a cold start](a-cold-start-without-the-third-seat.md), [a seat changes hands](a-seat-changes-hands-without-the-primary.md), [a first cut overtook its resync](a-first-cut-overtook-its-resync.md), [a lone primary makes way](a-lone-primary-makes-way.md), [a spare that can be no twin still keeps](a-spare-that-can-be-no-twin-still-keeps.md), [a stored service stays stored](a-stored-service-stays-stored.md), [a stricter simulator](a-stricter-simulator.md), [a replaced file lost its blocks](a-replaced-file-lost-its-blocks.md), [a keeper knows its sender](a-keeper-knows-its-sender.md), [a base needs proof](a-base-needs-proof.md), [a vote waits for the partner](a-vote-waits-for-the-partner.md), [a revival outlasts its epoch](a-revival-outlasts-its-epoch.md), [a review of five tests](a-review-of-five-tests.md), [a founder's old disk](a-founders-old-disk-was-sure.md), [an operator's word is for one state](an-operators-word-is-for-one-state.md), [create and a stop beside a waiting seat](create-and-a-stop-beside-a-waiting-seat.md), [planted bugs after keepers](planted-bugs-after-keepers.md), [the verdicts that keepers still need](the-verdicts-that-keepers-still-need.md), [a review of the limits](a-review-of-the-limits.md), [a review of the keepers' tests](a-review-of-the-keepers-tests.md), [who recovers after a crash](the-machine-with-the-trial-recovers.md), [work that waits](work-that-waits-beside-these-files.md), [a reading of keepers](a-reading-of-keepers.md), [a test of keepers](a-test-of-keepers.md), [a keeper holds a tail](a-keeper-holds-a-tail.md), [stalls beside a keeper](stalls-beside-a-keeper.md), [failures at peak traffic](failures-at-peak-traffic.md), [models of keepers](models-of-keepers.md), [every way to end a state](every-way-to-end-a-state.md), [saving and restoring](an-archive-is-restored-as-a-new-history.md) |
| **Failover** | [a pair outranks a lone replica](a-pair-outranks-a-lone-replica.md), [a hiccup costs no copy](a-hiccup-costs-no-copy.md), [what two machines cannot decide](what-two-machines-cannot-decide.md), [which losses have no fix](which-losses-have-no-fix.md), [the fast profile](the-fast-profile-waits-18-ms.md), [a pause and the client's timer](a-pause-lasts-until-the-clients-next-repeat.md), [a cheap takeover](the-backups-table-outlasts-a-takeover.md), [a joiner's table](the-table-is-copied-before-the-first-cut.md) |
| **Storage** | [restore points](a-restore-point-is-a-second-name.md), [rewinding](a-rewind-is-one-swap.md), [an ended history](an-ended-history-stays-in-the-store.md), [a replay is exact](a-replay-is-exact.md), [a redo log of the shadow](a-redo-log-of-the-shadow.md), [where output waits](output-waits-behind-the-comparator.md), [overlapping checkpoints](checkpoints-for-the-disks-overlap.md), [overwriting, and words](a-store-overwrites-its-files.md), [direct writes](one-direct-write-for-each-sync.md), [threads that stay awake](threads-stay-awake-between-commits.md), [coming back from a disk](coming-back-from-a-disk.md), [the input log](the-input-log.md), [one judge of the latest state](one-judge-of-the-latest-state.md), [trying a crash](a-crash-is-tried-by-splitting-its-input.md) |
| **The guest** | [a server's own bug](a-servers-own-bug-costs-no-more-than-on-linux.md), [data belongs in a volume](data-belongs-in-a-volume.md), [the mount's contract](the-mounts-contract.md), [a mount hides no new file](a-mount-hides-no-new-file.md), [a process as an image](a-process-as-an-image.md), [driving lwIP](driving-lwip.md), [its stack](one-object-holds-tcp.md), [buffer pools](buffers-are-lent-from-pools.md), [entropy and TLS](entropy-that-never-repeats.md), [threads](threads-that-take-turns.md), [several cores](a-process-for-each-core.md), [their review](a-review-of-several-cores.md), [short stretches](short-stretches-stay-on-core-0.md), [their stacks](a-stack-for-each-threads-calls.md), [hangs](a-hang-that-finishes-batches.md), [guard pages](guard-pages.md), [a sparse image](a-sparse-image-counted-by-its-pages.md), [a page freed twice](a-page-was-freed-twice.md), [files](files-in-the-image.md), [one node for each file](one-node-for-each-file.md), [one owner for each path](one-owner-for-each-path.md), [fatal refusals](which-refusals-are-fatal.md), [a small signal stack](a-small-signal-stack-gets-a-stand-in.md), [stray signals](stray-signals-are-dropped.md), [clocks](a-monotonic-stamp-and-a-settable-time-of-day.md), [large files](large-files-are-compared-as-they-are-read.md), [a lone primary's](a-lone-primary-copies-what-it-opens.md), [bad pointers](a-call-that-faults-is-abandoned.md), [the mount](a-mount-is-a-tcp-client.md), [a restart](a-restart-is-a-recovery-with-a-new-guest.md), [our own TCP](a-tcp-of-our-own.md), [a twin that rests](the-twin-rests-in-a-storm.md), [the sale load](what-stops-the-sale-load.md), [overlap in a rest](checkpoints-overlap-while-the-twin-rests.md), [leases](cores-serve-calls-from-leases.md), [races](races-are-left-to-checkpoints.md) |
| **Real gateways** | [bulk transfers](bulk-transfers-on-long-paths.md), [Go](go-servers.md), [`execve`](execve-in-the-runtime.md), [several processes](processes-in-slots.md), [a process object](a-process-object.md), [their IDs in a revival](only-generators-see-a-new-process-id.md), [their writes](scanning-the-vessels-that-ran.md) |
| **Speed** | [where the main load's time goes](where-the-main-loads-time-goes.md), [a watch on the address space's lock](a-watch-on-the-address-spaces-lock.md), [what a pause holds](what-a-pause-holds.md), [cuts at the disk's pace](cuts-follow-the-disk.md), [the slow seconds](where-the-slow-seconds-come-from.md), [what answers wait for](timing-what-answers-wait-for.md), [the baseline](baseline.md), [what limits one core](what-limits-a-pair-of-one-core.md), [real servers](real-servers-against-their-bare-rates.md), [runs while the primary released](runs-while-the-primary-released.md), [runs on a host that was not always calm](runs-on-a-host-that-was-not-always-calm.md), [finding dirty pages](finding-dirty-pages.md), [noting lines](the-runtime-notes-lines.md), [checkpoint spacing](checkpoint-spacing.md), [heavy dirtying](heavy-dirtying.md), [batched write-protect](sweeps.md), [parallel streams](lanes.md), [overload](overload.md), [a backup that skips](a-backup-that-skips.md), [resyncing under load](joining-under-load.md), [a resync outlasts a pause](a-resync-outlasts-a-pause.md), [a flood's SYN-ACKs wait](syn-acks-of-a-flood-wait.md), [a slow disk stops the arbiter](a-slow-disk-stops-the-arbiter.md), [a warm spare](a-warm-spare.md), [a cheaper request](a-cheaper-request.md), [more senders](more-senders-when-two-fall-behind.md), [patching stores](patching-stores.md), [patched loops](a-loop-notes-each-page-once.md), [a backlog before a cut](a-backlog-is-worked-off-before-a-cut.md), [a thread gives way](a-thread-with-a-backlog-gives-way.md), [a guest's turns](a-turn-answers-all-that-waited.md), [runs before storage](runs-before-storage.md), [a checkpoint's steps](where-a-checkpoints-time-goes.md) |
| **Separate machines** | [what was measured there](separate-machines.md), [and again](separate-machines-again.md), [an overlay](an-overlay-for-routed-networks.md), [the next hop](next-hops-follow-arp.md), [path MTU](icmp-is-numbered-input.md), [what protected means](protected-means-a-takeover-would-work.md), [unlike processors](unlike-processors.md), [gathering input](gathering-input.md), [sending words](sending-words-not-lines.md), [deferred and compressed deltas](deltas-are-deferred-and-compressed.md), [a primary that can't hear](a-primary-that-cannot-hear.md), [pacing a release](pacing-a-release.md), [throttling a resync](a-copy-that-gives-way.md), [a lock](a-lock-that-silenced-the-primary.md), [a full network](when-the-network-is-full.md), [Reno](the-link-uses-reno.md), [one slow path](one-slow-path.md), [input through an outage](input-outlasts-an-outage.md), [runs on tried machines](runs-on-machines-that-were-tried-first.md), [and on machines as they came](runs-on-machines-as-they-came.md), [and on machines whose paths dipped](runs-on-machines-whose-paths-dipped.md), [their summary](runs-on-machines-before-storage.md), [storage and a spare](storage-on-separate-machines.md), [keepers](keepers-on-separate-machines.md) |
| **Operating** | [the operator's probe](the-operators-probe-only-tells.md), [orders that met a hiccup](orders-that-met-a-hiccup.md), [the storage key](the-storage-key.md), [deploys](a-deploy-changes-the-process-and-not-the-image.md), [handing sockets over](sockets-pass-in-tcps-own-terms.md), [upgrades](the-newer-release-adapts.md), [the manual, tried](each-change-from-the-manual-alone.md), [stopping](stopping-is-a-planned-power-cut.md), [logs drop lines](logs-drop-lines-and-never-wait.md), [limits in the image](limits-live-in-the-image.md), [running under systemd](running-under-systemd.md), [is the state really lost?](is-the-state-really-lost.md), [a long period](a-long-period.md), [revival](revival-of-a-stale-state.md) |
| **Fleets** | [claiming places](claiming-places.md), [fifty pairs, and a thousand](a-thousand-pairs.md) |
| **I/O and tools** | [HTTP](http-beside-the-main-loop.md), [link, port and etcd](link-packet-port-and-etcd-client.md), [the lab's network](the-labs-network.md), [the lab's disks](the-labs-disks.md), [one queue for a machine](one-queue-for-each-machine.md), [checking every answer](checking-every-answer-as-it-comes.md), [strangers](peers-show-a-pass-before-the-handshake.md) |
| **Evidence** | [a test of the faster path](a-test-of-the-faster-path.md), [200,000 fresh seeds](fresh-seeds-before-0.3.0.md), [deaths on a crowded machine](deaths-on-a-crowded-machine.md), [chance failures](chance-failures-of-the-later-tests.md), [three failures of the gate](three-failures-beside-the-faster-path.md), [a reading of restarts, volumes and replays](a-reading-of-restarts-volumes-and-replays.md), [a review of the changed tests](a-review-of-the-changed-tests.md), [the gate keeps its verdicts](the-gate-keeps-its-verdicts.md), [a review of it, and of two limits](a-review-of-the-gate-and-two-limits.md), [the phases of the gate](the-gates-phases.md), [its failures](the-gate-explains-its-failures.md), [the check at `bcbca326`](a-check-of-the-promises-at-bcbca326.md), [at `af10064e`](a-check-of-the-promises-at-af10064e.md), [at `d448d301`](a-check-of-the-promises-at-d448d301.md), [at `d9eda699`](a-check-of-the-promises-at-d9eda699.md), [before 0.3.0](a-check-of-the-promises-before-0.3.0.md), [the closing checks](the-closing-checks.md), [the two gates' runs](runs-for-the-two-gates.md), [the operator's commands](checking-the-operators-commands.md), [rule 25, asserted and proved](the-gate-of-rule-25.md), [changed tests, read by others](the-changed-tests-read-by-others.md), [power cuts audited](auditing-power-cuts.md), [storage, pairing and volumes checked](an-independent-check-of-storage-pairing-and-volumes.md), [the check before 0.2.0](an-independent-check-before-0.2.0.md), [simulator](simulator.md), [scripted runs](scripted-runs.md), [an excuse reviewed](the-excuse-that-no-evidence-was-left.md), [its checks of overload](the-overloaded-simulator-is-strict-again.md), [changed tests](reviewing-changed-tests.md), [a verified pair that lost its backup](the-wait-for-a-reply-follows-the-hold-limit.md), [a start that held a core](nothing-holds-a-core-while-it-starts.md), [its rare failures](only-the-queue-probe-asks-in-the-services-name.md), [three unit tests that found bugs](three-rare-test-failures-were-bugs.md), [model](spin-model.md), [of three machines](a-model-of-three-machines.md), [fault tests](fault-tests.md), [fuzzing](fuzzing.md), [planted bugs](planted-bugs-are-patches.md), [independent review](independent-review.md), [auditing the chain](auditing-the-chain.md), [reading the runtime whole](reading-the-runtime-whole.md), [attacking the fixes](files-count-their-pages-and-keep-their-numbers.md), [pairs and disks](simulating-pairs-and-disks.md), [the last fresh seeds](tracing-the-last-fresh-seeds.md), [those before 0.2.0](fresh-seeds-before-0.2.0.md), [the runs for 0.2.0](runs-for-0.2.0.md), [and for 0.3.0](runs-for-0.3.0.md) |
| **Bugs** | [every bug, fixed or open](bugs/README.md), [the list of promises and each check of it](promises.md), [what the fixes cost](what-the-fixes-cost.md) |

**The commits between `4a87159` and `22a420c` are lost,** and `22a420c` is their sum. Entries and documents of that time still name them, so those figures can't be
repeated at their own commits, and the designs that lost then survive only as described here.
