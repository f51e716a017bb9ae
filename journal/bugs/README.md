# The bugs

Each entry says how the bug showed, what caused it, how it was fixed, which test shows it and who found it. Outside testing found 1 to 84, at `6b8b72c`.
Those that are open are also in [the known issues](../../docs/known-issues.md). [The list of promises](../promises.md) says which each one broke.

| bug | what went wrong | now |
|---|---|---|
| 1 | [A primary whose network card failed dropped its healthy backup](01-a-primary-whose-card-failed-dropped-its-backup.md) | fixed |
| 2 | [A primary that lost a fifth of its frames dropped its healthy backup](02-a-lossy-primary-dropped-its-backup.md) | fixed |
| 3 | [A crawling primary dropped its healthy backup, if the server had work on a timer](03-a-crawling-primary-dropped-its-backup.md) | fixed |
| 4 | [A primary whose machine stuttered never yielded, and dropped its healthy backup](04-a-stuttering-primary-dropped-its-backup.md) | fixed |
| 5 | [With a long guest timeout, a primary whose guest was frozen dropped its healthy backup](05-a-frozen-primary-dropped-its-backup.md) | fixed |
| 6 | [A deadlock on the primary alone was copied over its healthy twin](06-a-deadlock-was-copied-over-the-healthy-twin.md) | [a limit](../a-servers-own-bug-costs-no-more-than-on-linux.md) |
| 7 | [A healthy backup was dropped for a false alarm, again and again](07-false-alarms-cost-the-backup-again-and-again.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 8 | [A backup whose network card failed replaced its healthy primary](08-a-backup-whose-card-failed-took-over.md) | fixed |
| 9 | [A primary whose network passed ARP but not IP never yielded](09-a-primary-whose-ip-was-filtered-stayed.md) | **open**, but loses nothing |
| 10 | [In periodic mode a primary whose guest crawled never yielded](10-a-crawling-primary-stayed-in-periodic-mode.md) | fixed |
| 11 | [The watchdog killed the last replica](11-the-watchdog-killed-the-last-replica.md) | fixed |
| 12 | [An unrelated package kept every backup out](12-an-unrelated-package-kept-every-backup-out.md) | fixed |
| 13 | [An update of a library kept every backup out](13-an-update-of-a-library-kept-every-backup-out.md) | fixed |
| 14 | [A joiner ended a lone primary that was short of descriptors](14-a-joiner-ended-a-lone-primary.md) | fixed |
| 15 | [Many cores outgrew the locked memory](15-many-cores-outgrew-locked-memory.md) | fixed |
| 16 | [A backup threw away a stopped guest that had the last state](16-a-backup-threw-away-a-stopped-guest.md) | fixed |
| 17 | [Ctrl-C ended the last replica](17-ctrl-c-ended-the-last-replica.md) | fixed |
| 18 | [A fleet's agent took the last replica with it](18-a-fleets-agent-took-the-last-replica-with-it.md) | fixed |
| 19 | [A helper program ended a server that works over a link of its own](19-a-helper-program-ended-a-server-that-dials.md) | fixed |
| 20 | [A plugin ended both replicas](20-a-plugin-ended-both-replicas.md) | fixed |
| 21 | [The GS base was in no checkpoint](21-the-gs-base-was-in-no-checkpoint.md) | fixed |
| 22 | [Memory that the server had freed was never given back](22-freed-memory-was-never-given-back.md) | fixed |
| 23 | [A member of etcd that was rebuilt as a cluster of its own made two primaries](23-a-stray-member-of-etcd-made-two-primaries.md) | fixed |
| 24 | [A member of etcd that had lost its disk brought back an old state](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) | fixed |
| 25 | [`create` started an empty service beside a living one](25-create-started-an-empty-service-beside-a-living-one.md) | fixed |
| 26 | [`restore-record --revive` overwrote a living pair](26-restore-record-overwrote-a-living-pair.md) | fixed |
| 27 | [A backup took over after a rollback without asking its primary](27-a-backup-took-over-after-a-rollback-without-asking-its-primary.md) | fixed |
| 28 | [A dropped backup hid a rollback](28-a-dropped-backup-hid-a-rollback.md) | fixed |
| 29 | [A copy of a lone primary served its old state](29-a-copy-of-a-lone-primary-served-its-old-state.md) | fixed in part, and the rest is a limit |
| 30 | [lwIP's functions took the place of a server's own](30-lwip-took-the-servers-names.md) | fixed |
| 31 | [Unmapping addresses that were unmapped already wiped a file](31-munmap-wiped-a-file.md) | fixed |
| 32 | [A server that was built for AVX-512 gave wrong sums](32-avx-512-registers-were-spoilt.md) | fixed |
| 33 | [A removed file came back at a failover](33-removed-file-came-back.md) | fixed |
| 34 | [An open file that was replaced on the disks could not be read after a failover](34-replaced-file-was-lost.md) | **open**, wholly or in part |
| 35 | [After a failover the server no longer owned its files](35-user-changed-at-failover.md) | fixed |
| 36 | [Another thread's `dup2` or `close` changed or cut a call that was under way](36-sendfile-changed-files.md) | fixed |
| 37 | [On several cores, signals to the process were lost](37-cores-lost-signals.md) | fixed |
| 38 | [A library's wrapper of `write` was never called](38-wrapper-library-was-bypassed.md) | fixed |
| 39a | [A scan of a dead guest could succeed, and find nothing](39a-a-dead-guest-seemed-to-have-written-nothing.md) | fixed |
| 39b | [Large files with one size, time and beginning passed for equal](39b-large-files-pass-for-equal.md) | fixed |
| 39c | [A library that looked up the vDSO read this machine's clocks](39c-the-vdso-gave-the-machines-time.md) | fixed |
| 39d | [Threads could see memory half cleared, and a touch of unmapped memory didn't fault](39d-pages-were-cleared-word-by-word.md) | **open**, wholly or in part |
| 39e | [A read from FUSE could escape the checkpoint, and two more ways for files to differ](39e-three-ways-for-a-file-to-differ.md) | fixed |
| 39f | [An old duplicate could pass for new bytes, and SACKed bytes could be taken back](39f-old-duplicates-and-sacked-bytes.md) | fixed |
| 39g | [Handlers saw no floating-point registers, and two more slips with the processor](39g-registers-in-handlers-and-after-a-cut.md) | fixed |
| 39h | [A limit that was set during a switchover's pause was lost](39h-a-limit-was-lost-in-a-switchover.md) | fixed |
| 40 | [A primary with a busy thread waited for ever for a dead backup](40-a-busy-primary-waited-for-a-dead-backup.md) | fixed |
| 41 | [With etcd away, a background job stopped all answers](41-a-busy-primary-waited-for-the-arbiter.md) | fixed |
| 42 | [In periodic mode a long request caused one failover after another](42-a-long-request-caused-one-failover-after-another.md) | fixed |
| 43 | [Renewed certificates were never read](43-renewed-certificates-were-never-read.md) | fixed |
| 44 | [Routine upkeep of etcd locked the pair out of it for good](44-upkeep-of-etcd-locked-the-pair-out.md) | fixed |
| 45 | [An interface that was made anew was never used again](45-an-interface-made-anew-was-never-used.md) | fixed |
| 46 | [A backup with other settings counted as protection](46-a-backup-with-other-settings-counted-as-protection.md) | fixed |
| 47 | [A backup that nobody could dial counted as protection](47-a-backup-that-nobody-could-dial-counted-as-protection.md) | fixed |
| 48 | [A stuck joiner kept sound spares out](48-a-stuck-joiner-kept-sound-spares-out.md) | fixed |
| 49 | [A rollback silenced a healthy pair](49-a-rollback-silenced-a-healthy-pair.md) | fixed |
| 50 | [With slow heartbeats, a primary that was cut off never yielded](50-with-slow-heartbeats-a-cut-off-primary-stayed.md) | fixed |
| 51 | [With a short hold limit, each lease had run out when it came](51-leases-ran-out-before-they-came.md) | fixed |
| 52 | [A client could wait for ever for a RST](52-a-reset-never-arrived.md) | fixed |
| 53 | [A client that waited to be greeted could wait for ever](53-a-greeting-never-came.md) | fixed |
| 54 | [`select` never lowered its timeout](54-select-never-counted-down.md) | fixed |
| 55 | [A download stopped for good after the path's MTU fell](55-a-download-stuck-after-a-small-mtu.md) | fixed |
| 56 | [From epoch 2^23 on, no connection was accepted](56-no-connections-after-many-epochs.md) | fixed |
| 57 | [A replica that had outlived a fresh start ignored SIGTERM](57-a-stale-replica-never-stopped.md) | fixed |
| 58 | [Redis retried its rewrite for ever, and three more ways for a server to stall](58-redis-rewrites-and-three-more-stalls.md) | fixed |
| 59 | [A neighbour could connect from 127.0.0.1](59-a-neighbour-could-be-localhost.md) | fixed |
| 60 | [Any process of the guest's user could read the image](60-the-guests-user-could-read-the-image.md) | fixed |
| 61 | [One client's flapping window stalled all the others](61-a-flapping-window-stalled-everybody.md) | **open**, wholly or in part |
| 62 | [One stranger's costly certificates kept every backup out](62-costly-certificates-kept-backups-out.md) | fixed |
| 63 | [Starting a guest let `abreast` dump core again](63-starting-a-guest-allowed-core-dumps.md) | fixed |
| 64 | [`abreast` was not hardened, and its server still has no address randomization](64-hardening.md) | **open**, wholly or in part |
| 65 | [A single failure reset idle connections whose keepalive allowed one probe](65-a-failure-reset-idle-clients.md) | fixed |
| 66 | [A backup whose port lost a fifth of its frames went on sending every answer by it](66-a-lossy-backup-went-on-sending.md) | **open**, wholly or in part |
| 67 | [A mute backup stalled clients on a tight network](67-a-mute-backup-stalled-a-tight-network.md) | **open**, wholly or in part |
| 68 | [A resync trickled behind its primary's own queue](68-a-resync-trickled-behind-its-primarys-queue.md) | fixed |
| 69 | [A fault just after a resync stalls clients for too long](69-a-fault-just-after-a-resync-stalls-too-long.md) | **open**, wholly or in part |
| 70 | [Late answers from etcd were thrown away](70-late-answers-from-etcd-were-thrown-away.md) | fixed |
| 71 | [Before Linux 6.7, a large guest loses each backup](71-comparing-a-large-image-drops-each-backup.md) | refused by name |
| 72 | [With a distant etcd, no switchover ever began](72-no-switchover-with-a-distant-etcd.md) | fixed |
| 73 | [A switchover that met a wipe could not be restored](73-a-switchover-that-met-a-wipe-could-not-be-restored.md) | fixed |
| 74 | [A spare said "Protected." of a pair that was not](74-a-spare-said-protected-of-a-pair-that-was-not.md) | fixed |
| 75a | [A dial that ICMP rejected waited for a minute, and pings got no answer](75a-icmp-went-unheeded.md) | fixed |
| 75b | [A socket's timeout began again with each byte](75b-socket-timeout-began-again.md) | fixed |
| 75c | [A plugin that named a missing function did not load](75c-lazy-plugin-did-not-load.md) | fixed |
| 75d | [`truncate` dropped locks, and a Unix socket kept quiet about a reset](75d-small-differences-from-linux.md) | fixed |
| 76 | [Seven things that operators were told were not so](76-seven-things-that-were-said-were-not-so.md) | fixed |
| 77 | [The simulator's check of replays accused sound runs](77-the-replay-check-accused-sound-runs.md) | fixed |
| 78 | [Nothing was sent again as a detour ended](78-nothing-was-sent-again-as-a-detour-ended.md) | fixed |
| 79 | [A backup was blamed for a thin link](79-a-backup-was-blamed-for-a-thin-link.md) | fixed |
| 80 | [A simulated network sometimes drained too slowly](80-a-simulated-network-drains-too-slowly.md) | fixed |
| 81 | [The state is lost with its last copy](81-the-state-is-lost-with-its-last-copy.md) | a limit |
| 82 | [A server's own bug ends both twins](82-a-servers-own-bug-ends-both-twins.md) | fixed in part, and the rest is a limit |
| 83 | [An old state comes back when nothing is left to tell of the newer](83-nothing-is-left-to-tell-of-a-newer-state.md) | fixed, by [seats](../three-seats.md) |
| 84 | [A lost request waits for its client's timer](84-a-lost-request-waits-for-its-clients-timer.md) | **open**, wholly or in part |
| 85 | [`abreast limits --reload` lifted the server's own limit on descriptors](85-reload-lifted-the-servers-own-limit.md) | fixed |
| 86 | [A rollback past a fresh start silenced a pair](86-a-rollback-past-a-fresh-start-silenced-a-pair.md) | fixed |
| 87 | [A fleet's spare filled a place with old settings](87-a-fleets-spare-filled-a-place-with-old-settings.md) | **open**, wholly or in part |
| 88 | [A lone primary whose guest was frozen said that it was serving](88-a-lone-primary-with-a-frozen-guest-said-serving.md) | fixed |
| 89 | [With no gateway set, one connection from the backup's machine left the pair unprotected for good](89-the-backups-own-machine-was-taken-for-the-gateway.md) | fixed |
| 90 | [A joiner was enrolled before its open files were checked](90-a-joiner-was-enrolled-before-its-files-were-checked.md) | fixed |
| 91 | [`create --discard-state` missed a lone primary that had lost only etcd](91-create-missed-a-primary-that-had-lost-only-etcd.md) | fixed |
| 92 | [A restarted `connect` failed with EISCONN](92-a-restarted-connect-said-eisconn.md) | fixed |
| 93 | [`TCP_USER_TIMEOUT` ran out early after a `shutdown`](93-a-user-timeout-came-early.md) | fixed |
| 94 | [A second `connect` forgot the port that its socket was bound to](94-a-second-dial-forgot-its-port.md) | fixed |
| 95 | [A replica without a lease still sends ARP probes](95-a-replica-without-a-lease-still-probes.md) | **open**, wholly or in part |
| 96 | [A spare kept trying to start a running service](96-a-spare-kept-trying-to-start-a-running-service.md) | fixed |
| 97 | [A machine that woke reported a failover that had not happened](97-a-machine-that-woke-reported-a-failover.md) | fixed |
| 98 | [A peer's RST that died with the primary was never asked for again](98-a-peers-reset-died-with-the-primary.md) | fixed |
| 99 | [A late heartbeat after a long silence cost the server's clock time](99-a-late-heartbeat-set-the-clock-back.md) | fixed |
| 100 | [A late answer from etcd passed for being in touch with it](100-a-late-answer-passed-for-being-in-touch.md) | fixed |
| 101 | [A takeover just after a join waited for threads of the lowest priority](101-a-takeover-waited-for-threads-of-the-lowest-priority.md) | fixed |
| 102 | [Many downloads at full speed part a healthy pair](102-many-downloads-part-a-healthy-pair.md) | **open**, wholly or in part |
| 103 | [A takeover soon after a pause takes over 200 ms](103-a-takeover-after-a-pause-is-slow.md) | fixed |
| 104 | [A joiner gave up at its first cut](104-a-joiner-gave-up-at-its-first-cut.md) | fixed |
| 105 | [A stuttering primary's repeats were all lost](105-repeats-were-lost-under-a-stutter.md) | fixed |
| 106 | [A sudden queue passed for a primary's loss of frames](106-a-sudden-queue-passed-for-loss.md) | fixed |
| 107 | [A primary whose card had fallen back to a low speed never yielded](107-a-primary-with-a-slow-card-never-yielded.md) | **open**, but loses nothing |
| 108 | [A backup's write was the first thing to reach a restored etcd](108-a-write-was-first-to-reach-a-restored-etcd.md) | fixed |
| 109 | [A proxy's error, or too few endpoints, hid that members of etcd were missing](109-a-proxy-hid-that-members-were-missing.md) | fixed |
| 110 | [A backup waited for an operator after a member of etcd had only stood still](110-a-backup-waited-after-a-member-stood-still.md) | fixed |
| 111 | [Calls went ahead on paths that ended in a slash or a dot](111-a-paths-last-slash-was-forgotten.md) | fixed |
| 112 | [`create` named a fleet's machine that had meanwhile taken another place](112-create-named-a-busy-machine.md) | fixed |
| 113 | [A reset of one of the link's idle connections went unnoticed](113-a-reset-of-an-idle-connection-went-unnoticed.md) | fixed |
| 114 | [Clients that only the backup couldn't reach waited for ever](114-clients-that-only-the-backup-could-not-reach.md) | **open**, wholly or in part |
| 115 | [A joiner over 100 ms away was called silent](115-a-distant-joiner-was-called-silent.md) | fixed |
| 116 | [The filter of removed names filled, and then hid deployed files](116-the-filter-of-removed-names-filled.md) | fixed |
| 117 | [A gateway that begins to limit pings costs an idle pair one failover](117-a-gateway-that-stops-echoing-costs-a-failover.md) | **open**, wholly or in part |
| 118 | [A stop left the service on a sick machine](118-a-stop-left-the-service-on-a-sick-machine.md) | fixed |
| 119 | [The simulated issuer reused its sequence numbers](119-the-simulated-issuer-reused-its-numbers.md) | fixed |
| 120 | [A primary that had once missed a file was put out after a switchover](120-an-old-primary-was-put-out-for-a-closed-file.md) | fixed |
| 121 | [A test raced its clients' limit on ARP](121-a-test-raced-the-clients-arp.md) | fixed |
| 122 | [Behind a very thin link, output is now and then held for over a second](122-output-is-held-too-long-behind-a-very-thin-link.md) | fixed |
| 123 | [The oracle forgot a connection whose RST was still being repeated](123-the-oracle-forgot-a-reset-connection.md) | fixed |
| 124 | [A sick joiner can stall clients, and other rare seeds fail](124-fresh-seeds-still-fail-now-and-then.md) | fixed |
| 126 | [Tests of the warm spare demanded the bound where nothing promises it](126-tests-demanded-the-bound-where-nothing-promises-it.md) | fixed |
| 127 | [A test taught the pair to bear its pauses](127-a-test-taught-the-pair-to-bear-its-pauses.md) | fixed |
| 128 | [One service's broken file kept a fleet's agents from starting](128-a-broken-service-file-stopped-every-agent.md) | fixed |
| 129 | [`abreast limits` failed against a replica of the release before](129-limits-failed-against-an-older-replica.md) | fixed |
| 130 | [`shutdown` of a Unix listener woke no thread in `accept`](130-shutdown-of-a-unix-listener-woke-nobody.md) | fixed |
| 131 | [A backup that was leaving kept its pair from repairing a rollback](131-a-leaving-backup-blocked-the-repair-of-a-rollback.md) | fixed |
| 132 | [Repeated SYN-ACKs and stray resets went ahead of every answer](132-syn-acks-and-resets-went-ahead-of-answers.md) | fixed |
| 133 | [After a failover, `dlopen` loaded a linked library a second time](133-a-linked-library-was-loaded-twice.md) | fixed |
| 134 | [A fleet's spare used new credentials untried](134-a-fleets-spare-used-new-credentials-untried.md) | fixed |
| 135 | [A new primary called its network full for good](135-a-new-primary-called-its-network-full.md) | fixed |
| 136 | [A stutter of both machines stalls the main load for seconds](136-a-stutter-of-both-machines-stalls-the-main-load.md) | **open**, wholly or in part |
| 137 | [Clients that had vanished in mid-download slowed each failover](137-vanished-downloads-slowed-each-failover.md) | fixed |
| 138 | [A new backup's guest waited for a starved thread's lock, and the backup was dropped](138-a-new-backups-guest-waited-for-a-starved-thread.md) | fixed |
| 139 | [A surge of requests costs a sound backup](139-a-surge-of-requests-costs-the-backup.md) | **open**, wholly or in part |
| 140 | [A file that kept growing stopped the server in its `open`, or gave `EIO` after a failover](140-a-growing-file-stopped-its-open.md) | fixed |
| 141 | [The server got the wrong bytes of files that other programs delivered](141-delivered-files-had-the-wrong-bytes.md) | fixed |
| 142 | [A change of etcd's password choked etcd in a fleet](142-a-change-of-password-choked-etcd.md) | **open**, wholly or in part |
| 143 | [A user that may only read etcd was taken up](143-a-user-that-may-only-read-was-taken-up.md) | fixed |
| 144 | [Several small calls differ from Linux in silence](144-small-calls-differ-from-linux.md) | fixed |
| 145 | [SIGTERM ended a stale replica that had the last state](145-sigterm-ended-a-stale-replica-with-the-last-state.md) | fixed |
| 146 | [After a surge, the backlog drains slowly at first](146-a-surges-backlog-drains-late.md) | **open**, wholly or in part |
| 147 | [Under a light load, a crawling primary stays](147-a-crawling-primary-stays-under-a-light-load.md) | **open**, wholly or in part |
| 148 | [A switchover is taken back if its last checkpoint is slow to install](148-a-slow-install-undoes-a-switchover.md) | fixed |
| 149 | [A backup that clients can hear again is tried late](149-a-backup-that-is-heard-again-is-tried-late.md) | **open**, wholly or in part |
| 160 | [One failure reset every idle client that a NAT had forgotten](160-probes-reset-clients-behind-a-nat.md) | fixed |
| 161 | [A client that dialled again through a NAT connected, and was then reset](161-a-kept-syn-was-answered-behind-a-nat.md) | fixed |
| 162 | [Timers that never passed a second filled a thin line with repeats](162-timers-filled-a-thin-line.md) | fixed |
| 163 | [Frames with a priority tag were dropped](163-priority-tags-made-the-pair-deaf.md) | fixed |
| 164 | [Large answers hung once the MTU was lowered](164-a-lowered-mtu-hung-large-answers.md) | fixed |
| 165 | [A firewall forgot the link's idle connections](165-a-firewall-forgot-the-link.md) | fixed |
| 166 | [A peek for more than 64 KiB never ended](166-a-large-peek-never-ended.md) | fixed |
| 167 | [A RST with the number of the client's FIN was ignored](167-a-reset-after-a-fin-was-ignored.md) | fixed |
| 225 | [A surge costs a backup that was always far slower](225-a-surge-costs-a-far-slower-backup.md) | **open**, but loses nothing |
| 226 | [A join beside heavy writing stalls clients](226-a-join-beside-heavy-writing-stalls-clients.md) | **open**, wholly or in part |
| 227 | [A large write can strike a disk off](227-a-large-write-can-strike-a-disk.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 175 | [A load that was too much for both guests cost a slower backup](175-a-surge-costs-a-slower-backup.md) | fixed |
| 150 | [A crowded primary dropped its sound backup, and kept the only copy](../a-pair-outranks-a-lone-replica.md#the-problem) | fixed |
| 151 | [`when_alone = "pause"` prevented no loss](../a-pair-outranks-a-lone-replica.md#the-problem) | fixed |
| 152 | [A backup whose link port failed after a pause took over from a sound primary](../a-pair-outranks-a-lone-replica.md#the-problem) | fixed, with a warm spare |
| 153 | [etcd gave its status only to root, and a restoration went unnoticed](153-etcd-gave-its-status-only-to-root.md) | fixed |
| 154, 155 | [A dying primary was copied over its twin, and a failing twin counted as protection](154-a-dying-primary-was-copied-over-its-twin.md) | fixed in part, and the rest is a limit |
| 168 | [A write that took no fault event escaped tracking](168-a-write-without-a-fault-escaped-tracking.md) | fixed |
| 169 | [Debian's kernel refused the fault log to the packaged service](169-debians-kernel-refused-the-fault-log.md) | fixed |
| 156 | [A server's `fsync` succeeded and saved nothing](../a-redo-log-of-the-shadow.md) | fixed |
| 157 | [A server that only queried an SQLite file never saw a change](../one-owner-for-each-path.md#the-problem) | fixed |
| 158 | [A file that the server had once saved hid every later version](../one-owner-for-each-path.md#the-problem) | fixed |
| 159 | [The only settlement file that could be got out was not what clients were told](../a-mount-is-a-tcp-client.md#the-problem) | fixed |
| 176 | [A power cut loses a RST that had yet to leave](176-a-power-cut-loses-a-reset.md) | fixed |
| 177 | [With storage, a full network holds output for over a second](177-disks-behind-a-full-network-hold-output.md) | fixed |
| 178 | [A thin link between three machines stalls a client for over 2 s](178-a-thin-link-stalls-three-machines.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 212 | [A plain `create` started the service empty while disks had its state](212-create-started-empty-over-the-disks.md) | fixed |
| 219 | [A backup whose enrolment etcd has forgotten asks to be restarted](219-a-forgotten-backup-asks-to-be-restarted.md) | fixed |
| 217 | [A new backup took back two bytes of window](217-a-new-backup-took-back-some-window.md) | **open**, wholly or in part |
| 179 | [A joiner that dies before its Hello keeps the warm spare out](179-a-silent-joiner-keeps-the-spare-out.md) | fixed |
| 218 | [A standby whose guest was stopped gives that guest up](218-a-stopped-standby-gives-up-its-guest.md) | fixed |
| 213 | [With storage, a server stands still at half of a machine](213-a-storing-server-stands-still-at-half-a-machine.md) | **open**, wholly or in part |
| 210 | [No disk could serve once etcd had lost the record](210-no-disk-could-serve-once-etcd-had-lost-the-record.md) | fixed |
| 211 | [A disk that has lost its last writes can serve](211-a-disk-that-has-lost-its-last-writes-can-serve.md) | a limit |
| 215 | [A forged SYN can end a connection after a failure](215-a-forged-syn-can-end-a-connection-after-a-failure.md) | fixed |
| 216 | [One client that loses packets costs a sound backup](216-a-lossy-client-costs-the-backup.md) | fixed |
| 214 | [Checkpoints for the disks copy a hang](214-checkpoints-for-the-disks-copy-a-hang.md) | fixed |
| 220 | [A stored RST acknowledges a byte that the state lacks](220-a-stored-reset-acknowledges-too-much.md) | fixed |
| 221 | [A recovery whose claim etcd forgot gives up the state that it loaded](221-a-forgotten-claim-costs-a-second-load.md) | fixed |
| 222 | [A standby is not taken back when the spare dies](222-a-standby-is-not-taken-back-when-the-spare-dies.md) | fixed |
| 250 | [A standby that has seen etcd lose the record never rejoins](250-a-standby-that-distrusts-etcd-never-rejoins.md) | fixed |
| 305 | [An overload of several cores parts the pair](305-an-overload-of-several-cores-parts-the-pair.md) | fixed |
| 251 | [The last slow batch of an overload passes for a stuck guest](251-a-slow-batch-passes-for-a-stuck-guest.md) | fixed in the simulator |
| 252 | [A standby that was asked to stop ended beside a dead primary](../tracing-the-last-fresh-seeds.md#two-checks-made-strict) | fixed |
| 253 | [The faulty winner of a try went alone](../tracing-the-last-fresh-seeds.md#a-try-passed-for-a-diagnosis) | fixed |
| 254 | [A replica ignored the version in a late answer, and missed a rollback](../tracing-the-last-fresh-seeds.md#a-late-answers-version-was-ignored) | fixed |
| 290 | [An upload moved one small window for each sync](290-an-upload-moved-one-small-window-for-each-sync.md) | fixed |
| 255 | [A disk served, though the spare knew of a later record](255-a-disk-served-though-the-spare-knew-of-a-later-record.md) | fixed |
| 295 | [A deploy lost a descriptor that the store had refused](../a-deploy-changes-the-process-and-not-the-image.md#what-a-second-reader-found) | fixed |
| 296 | [A port of the new build cost it the stored state](../a-deploy-changes-the-process-and-not-the-image.md#what-a-second-reader-found) | fixed |
| 297 | [A power cut undid a signal](../a-deploy-changes-the-process-and-not-the-image.md#what-a-second-reader-found) | fixed |
| 298 | [ARP went unanswered during a deploy](../a-deploy-changes-the-process-and-not-the-image.md#what-a-second-reader-found) | fixed; found by reading, and not reproduced |
| 320 | [A witness at an old copy of etcd kept a sound disk from serving](../tracing-the-last-fresh-seeds.md#a-witness-at-an-old-copy-of-etcd) | fixed |
| 321 | [A merge lent a sound ACK to forged bytes](../tracing-the-last-fresh-seeds.md#a-merge-lent-a-sound-ack-to-forged-bytes) | fixed |
| 322 | [A rollback in a switchover strands the old primary](322-a-rollback-in-a-switchover-strands-the-old-primary.md) | fixed |
| 323 | [A backup yields to a disk that is yet to be loaded](323-a-backup-yields-to-a-disk-that-is-yet-to-be-loaded.md) | fixed |
| 324 | [A spare that warms after the primary died is not awaited](324-a-spare-that-warms-after-the-primary-died-is-not-awaited.md) | fixed |
| 330 | [The scavenger punched out its own stack](330-the-scavenger-punched-out-its-own-stack.md) | fixed |
| 335 | [A deploy stalls clients for too long](335-a-deploy-stalls-clients-for-too-long.md) | open |
| 336 | [A standby undid a signal that had been confirmed](336-a-standby-undid-a-confirmed-signal.md) | fixed |
| 315 | [A lone primary's saves shrank its resync's window](315-saves-shrank-a-resyncs-window.md) | fixed |
| 316 | [A crash's suspect was tried before a disk counted](316-a-suspect-was-tried-before-a-disk-counted.md) | fixed |
| 337 | [A replica leaves before the spare has joined](337-a-replica-leaves-before-the-spare-has-joined.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 338 | [A primary that can't send its image goes alone](338-a-primary-that-cannot-send-its-image-goes-alone.md) | fixed |
| 317 | [A joiner's disk never caught up with a guest that wrote much](317-a-joiners-disk-never-caught-up.md) | fixed |
| 375 | [A switchover lost a race with the list of disks](375-a-switchover-lost-a-race-with-the-list-of-disks.md) | fixed |
| 376 | [A lone deploy on a failing disk never ends](376-a-lone-deploy-on-a-failing-disk-never-ends.md) | fixed |
| 430 | [A join deepens a lone primary's overload](430-a-join-deepens-a-lone-primarys-overload.md) | **open**, wholly or in part |
| 377 | [A primary waits for a partner that has lost its disk](377-a-primary-waits-for-a-partner-that-has-lost-its-disk.md) | fixed |
| 378 | [A record that is lost as a disk is struck holds output](378-a-record-that-is-lost-as-a-disk-is-struck-holds-output.md) | fixed, by [seats](../three-seats.md) |
| 325 | [A recovery asks no single member of etcd](325-a-recovery-asks-no-single-member-of-etcd.md) | fixed |
| 318 | [A joiner took its own primary's record for a rival's](318-a-joiner-took-its-own-primarys-record-for-a-rivals.md) | fixed |
| 326 | [A replay took back some window](326-a-replay-took-back-some-window.md) | **open**, wholly or in part |
| 319 | [A crowded disk misses the promised times](319-a-crowded-disk-misses-the-promised-times.md) | **open**, wholly or in part |
| 346 | [A replay reads another time in the kernel's page](346-a-replay-reads-another-time-in-the-kernels-page.md) | fixed |
| 410 | [A standby stops just after its primary has died](410-a-standby-stops-just-after-its-primary-has-died.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 411 | [A joiner undid a signal that had been confirmed](411-a-joiner-undid-a-confirmed-signal.md) | fixed |
| 412 | [A full network is taken for something else](412-a-full-network-is-taken-for-something-else.md) | **open**, wholly or in part |
| 413 | [A wrong verdict of sickness let a faulty winner go alone](413-a-wrong-verdict-let-a-faulty-winner-go-alone.md) | fixed |
| 414 | [An old lost ping kept a backup from stopping](414-an-old-lost-ping-kept-a-backup-from-stopping.md) | fixed |
| 415 | [A slow primary is put out while the spare is cold](415-a-slow-primary-is-put-out-while-the-spare-is-cold.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 451 | [A try of another pair ends alone](451-a-try-of-another-pair-ends-alone.md) | fixed |
| 420 | [An empty spare won the join after a power cut](420-an-empty-spare-won-the-join-after-a-power-cut.md) | fixed |
| 480 | [A full queue dropped the request that timed it, and the primary stayed](480-a-full-queue-dropped-the-request-that-timed-it.md) | fixed |
| 481 | [A full network beside an idle link costs the backup](481-a-full-network-beside-an-idle-link-costs-the-backup.md) | **open**, wholly or in part |
| 416 | [A dead backup is put out late](416-a-dead-backup-is-put-out-late.md) | **open**, wholly or in part |
| 417 | [A crowded primary took the service back, and the state with it](417-a-crowded-primary-took-the-service-back.md) | fixed |
| 460 | [A full send buffer is taken for a hang](460-a-full-send-buffer-is-taken-for-a-hang.md) | fixed |
| 470 | [A standby's resync never ended](470-a-standbys-resync-never-ended.md) | fixed |
| 471 | [A winner that can't send its image goes alone](471-a-winner-that-cannot-send-its-image-goes-alone.md) | fixed |
| 472 | [A repeated SYN-ACK offers a window that is then rounded back](472-a-repeated-syn-ack-offers-a-window-that-is-rounded-back.md) | fixed |
| 473 | [A failed replay and a silent member of etcd keep the other disk waiting](473-a-failed-replay-and-a-silent-member-keep-the-other-disk-waiting.md) | fixed |
| 474 | [A faulty spare leaves a claimant alone](474-a-faulty-spare-leaves-a-claimant-alone.md) | fixed |
| 475 | [A short pause on a detour costs the backup](475-a-short-pause-on-a-detour-costs-the-backup.md) | **open**, wholly or in part |
| 476 | [A faulty machine restarts, and keeps the spare out](476-a-faulty-machine-restarts-and-keeps-the-spare-out.md) | fixed |
| 477 | [Two kills pass for a request that crashes the server](477-two-kills-pass-for-a-request-that-crashes.md) | fixed |
| 482 | [Random losses are blamed on a machine](482-random-losses-are-blamed-on-a-machine.md) | **open**, wholly or in part |
| 483 | [Four checks ask for more than is promised](483-four-checks-ask-for-more-than-is-promised.md) | fixed |
| 484 | [SACK blocks were read out of order](484-sack-blocks-were-read-out-of-order.md) | fixed |
| 485 | [A timer swallowed a stray signal](485-a-timer-swallowed-a-stray-signal.md) | fixed |
| 600 | [A sick primary outlasted its turn](600-a-sick-primary-outlasted-its-turn.md) | fixed |
| 601 | [Past connections crash the survivor](601-past-connections-crash-the-survivor.md) | fixed |
| 602 | [A drifted twin stalls a takeover](602-a-drifted-twin-stalls-a-takeover.md) | fixed |
| 603 | [A periodic job passes for a hang](603-a-periodic-job-passes-for-a-hang.md) | fixed |
| 605 | [A spare that could not reach etcd was called warm](605-a-spare-without-etcd-was-called-warm.md) | fixed |
| 607 | [A machine exited if etcd was slow as it started](607-a-machine-exited-if-etcd-was-slow-as-it-started.md) | fixed |
| 610 | [A repeated crash wipes a sound state](610-a-repeated-crash-wipes-a-sound-state.md) | fixed |
| 611 | [A handshake crashes the server for ever](611-a-handshake-crashes-the-server-for-ever.md) | fixed |
| 612 | [A crowd hides the culprit](612-a-crowd-hides-the-culprit.md) | fixed |
| 613 | [Each replay of the input log crashes](613-each-replay-of-the-log-crashes.md) | fixed |
| 614 | [A crash repeats datagrams](614-a-crash-repeats-datagrams.md) | fixed |
| 615 | [A second kill resets a bystander](615-a-second-kill-resets-a-bystander.md) | fixed |
| 616 | [A timer's crash bars a client](616-a-timers-crash-bars-a-client.md) | fixed |
| 617 | [A full disk stops the trial](617-a-full-disk-stops-the-trial.md) | fixed |
| 618 | [An old crash stalls a takeover](618-an-old-crash-stalls-a-takeover.md) | fixed |
| 619 | [A wait for a file passes for a deadlock](619-a-wait-for-a-file-passes-for-a-deadlock.md) | fixed |
| 620 | [A failed sync was built upon](620-a-failed-sync-was-built-upon.md) | fixed |
| 621 | [A disk with an old input log served](621-a-disk-with-an-old-input-log-served.md) | fixed |
| 622 | [Save took an old disk for the latest](622-save-took-an-old-disk-for-the-latest.md) | fixed |
| 623 | [A machine without storage ignored a stop](623-a-machine-without-storage-ignored-a-stop.md) | fixed |
| 624 | [A takeover struck the only disk](624-a-takeover-struck-the-only-disk.md) | fixed |
| 625 | [A revival listed only an empty disk](625-a-revival-listed-only-an-empty-disk.md) | fixed |
| 626 | [A disk that could not be mounted kept the service down](626-a-disk-that-could-not-be-mounted-kept-the-service-down.md) | fixed |
| 627 | [A struck disk kept the service down](627-a-struck-disk-kept-the-service-down.md) | fixed |
| 628 | [A damaged copy of the program kept the service down](628-a-damaged-copy-of-the-program-kept-the-service-down.md) | fixed |
| 629 | [A flipped bit in the kept record kept the service down](629-a-flipped-bit-in-the-kept-record-kept-the-service-down.md) | fixed |
| 630 | [A failed write condemned a sound store](630-a-failed-write-condemned-a-sound-store.md) | fixed |
| 631 | [A large madvise spoilt every replay](631-a-large-madvise-spoilt-every-replay.md) | fixed |
| 632 | [The input log hid a hung disk](632-the-input-log-hid-a-hung-disk.md) | fixed |
| 633 | [The status called a pair with the input log down](633-the-status-called-a-pair-with-the-input-log-down.md) | fixed |
| 634 | [A store outgrew its bound](634-a-store-outgrew-its-bound.md) | fixed |
| 635 | [A hung disk leaked memory](635-a-hung-disk-leaked-memory.md) | fixed |
| 636 | [Swapped disks could not be revived](636-swapped-disks-could-not-be-revived.md) | fixed |
| 670 | [Node copied patched code, and crashed on both machines](670-node-copied-patched-code.md) | fixed |
| 671 | [Sendfile read a stale volume](671-sendfile-read-a-stale-volume.md) | [a limit](../the-mounts-contract.md) |
| 672 | [A gathered append was torn](672-a-gathered-append-was-torn.md) | [a limit](../the-mounts-contract.md) |
| 673 | [A volume that the unit hid started empty](673-a-hidden-volume-started-empty.md) | fixed |
| 674 | [A disk that was mounted late hid the volume](674-a-late-disk-hid-the-mount.md) | fixed |
| 675 | [A deaf primary freed a sound machine's locks](675-a-deaf-primary-freed-locks.md) | fixed |
| 676 | [A switchover repeated datagrams](676-a-switchover-repeated-datagrams.md) | fixed |
| 677 | [Merged datagrams stayed merged](677-merged-datagrams-stayed-merged.md) | fixed |
| 678 | [A mapped database took seconds for each insert](678-a-mapped-database-crawled.md) | fixed |
| 679 | [SIGHUP ended the mount, and the status said nothing](679-sighup-ended-the-mount.md) | fixed |
| 680 | [A spare's mount needed etcd](680-a-spares-mount-needed-etcd.md) | fixed |
| 681 | [A power cut kept clients' windows shut](681-a-power-cut-kept-windows-shut.md) | fixed |
| 682 | [The server's connections to itself differed from Linux's](682-own-connections-differed.md) | fixed |
| 683 | [Some refused calls were not named](683-some-refusals-went-unnamed.md) | fixed |
| 740 | [A revoked certificate's links stayed up](740-a-revoked-certificates-links-stayed-up.md) | fixed |
| 741 | [A lock on one of the machine's files excludes no other program](741-locks-on-the-machines-files-exclude-nobody.md) | fixed |
| 742 | [A sealed vDSO went unnoticed](742-a-sealed-vdso-went-unnoticed.md) | fixed |
| 743 | [The process that parses strangers' frames could become root](743-the-parser-of-frames-could-become-root.md) | fixed |
| 752 | [In a fleet, a replica whose guest had died took the warm spare's place](752-a-crashed-replica-took-the-warm-spares-place.md) | fixed |
| 776 | [An earlier build's store could not be run](776-an-earlier-builds-store-could-not-be-run.md) | fixed |
| 777 | [Renamed machines could not be revived](777-renamed-machines-could-not-be-revived.md) | fixed |
| 778 | [An old order to stop was obeyed again](778-an-old-order-to-stop-was-obeyed-again.md) | fixed |
| 640 | [A fork after a deploy ended both replicas](640-a-fork-after-a-deploy-ended-both-replicas.md) | fixed |
| 641 | [A build that died of its first request was kept](641-a-build-that-died-of-its-first-request-was-kept.md) | [a limit](../a-servers-own-bug-costs-no-more-than-on-linux.md) |
| 642 | [A deployed flaw had no way back](642-a-deployed-flaw-had-no-way-back.md) | fixed |
| 643 | [A reload ended the server](643-a-reload-ended-the-server.md) | [a limit](../a-servers-own-bug-costs-no-more-than-on-linux.md) |
| 644 | [A key with a passphrase crashed every replica](644-a-key-with-a-passphrase-crashed-every-replica.md) | fixed |
| 645 | [A deploy renumbered files](645-a-deploy-renumbered-files.md) | fixed |
| 646 | [A failed restart claimed success](646-a-failed-restart-claimed-success.md) | fixed |
| 647 | [A reload deafened nginx](647-a-reload-deafened-nginx.md) | fixed |
| 648 | [A large volume stalls a deploy](648-a-large-volume-stalls-a-deploy.md) | fixed |
| 649 | [A deployed archive was refused](649-a-deployed-archive-was-refused.md) | fixed |
| 650 | [A removed build barred the return](650-a-removed-build-barred-the-return.md) | fixed |
| 651 | [A first state lacked its command](651-a-first-state-lacked-its-command.md) | fixed |
| 652 | [A deploy dropped clients unasked](652-a-deploy-dropped-clients-unasked.md) | fixed |
| 653 | [A restart beside a failing disk never ended](653-a-restart-beside-a-failing-disk-never-ended.md) | fixed |
| 654 | [A long path ended a restart](654-a-long-path-ended-a-restart.md) | fixed |
| 655 | [An etcd without logins locked replicas out](655-an-etcd-without-logins-locked-replicas-out.md) | fixed |
| 656 | [A sealed key barred backups](656-a-sealed-key-barred-backups.md) | fixed |
| 657 | [A deploy chills the spare](657-a-deploy-chills-the-spare.md) | fixed |
| 658 | [A restart released alone](658-a-restart-released-alone.md) | fixed |
| 659 | [A restart lowered limits](659-a-restart-lowered-limits.md) | fixed |
| 660 | [A grown state fills the files](660-a-grown-state-fills-the-files.md) | fixed |
| 661 | [A failed disk barred a backup after a deploy](661-a-failed-disk-barred-a-backup-after-a-deploy.md) | fixed |
| 662 | [Save replaced a symbolic link](662-save-replaced-a-symbolic-link.md) | fixed |
| 663 | [Check skipped etcd's files](663-check-skipped-etcds-files.md) | fixed |
| 664 | [A piped archive was called damaged](664-a-piped-archive-was-called-damaged.md) | fixed |
| 665 | [A key with a byte order mark was refused](665-a-key-with-a-byte-order-mark-was-refused.md) | fixed |
| 750 | [Threads that stream hold a batch open](750-threads-that-stream-hold-a-batch-open.md) | fixed |
| 790 | [An endless job is copied](790-an-endless-job-is-copied.md) | fixed |
| 791 | [A state that every request crashes is kept](791-a-state-that-every-request-crashes-is-kept.md) | [a limit](../a-servers-own-bug-costs-no-more-than-on-linux.md) |
| 792 | [A wait for a handler passes for a deadlock](792-a-wait-for-a-handler-passes-for-a-deadlock.md) | fixed |
| 793 | [A hang at a descriptor is copied](793-a-hang-at-a-descriptor-is-copied.md) | fixed |
| 820 | [A mapping that grew in place missed another program's bytes](820-a-grown-mapping-missed-appended-bytes.md) | fixed |
| 830 | [A slow primary is blamed, but goes late](830-a-slow-primary-is-blamed-but-goes-late.md) | **open**, wholly or in part |
| 604 | [The main load has no slack for a crowded host](604-the-main-load-has-no-slack-for-a-crowded-host.md) | **open**, but loses nothing |
| 606 | [Timeouts that can't keep the bound are accepted](606-timeouts-that-miss-the-bound-are-accepted.md) | fixed |
| 831 | [Overlapping SACK blocks were read in two ways](831-overlapping-sack-blocks-were-read-two-ways.md) | fixed |
| 700 | [A failed join costs a spare its warmth](700-a-failed-join-costs-a-spare-its-warmth.md) | fixed |
| 753 | [One spare warms two pairs of one host](753-one-spare-warms-two-pairs-of-one-host.md) | fixed |
| 760 | [Four distant downloads kept every joiner out](760-downloads-kept-every-joiner-out.md) | fixed |
| 761 | [A deploy slowed a distant download a hundredfold](761-a-deploy-crippled-downloads.md) | fixed |
| 762 | [A reload ended a Go server](762-a-reload-ended-a-go-server.md) | fixed |
| 763 | [A relay in Go dropped every client](763-a-go-relay-dropped-every-client.md) | fixed |
| 764 | [Downloads with wide buffers stalled every client](764-wide-buffers-stalled-every-client.md) | fixed |
| 775 | [Create started empty beside waiting disks](775-create-started-empty-beside-waiting-disks.md) | fixed |
| 779 | [Arguments in brackets were split](779-arguments-in-brackets-were-split.md) | fixed |
| 780 | [Create ignored its own store](780-create-ignored-its-own-store.md) | fixed |
| 781 | [The link's certificates expire in silence](781-certificates-expire-in-silence.md) | fixed |
| 782 | [A store that had been removed went on counting](782-a-removed-store-went-on-counting.md) | fixed |
| 783 | [A replaced storage key went unnoticed until the next start](783-a-replaced-key-went-unnoticed.md) | fixed |
| 784 | [An interrupted `save` or `restore` left its image behind](784-interrupted-commands-left-images.md) | fixed |
| 785 | [`init` gave an added machine no storage, or another key](785-init-gave-a-machine-another-key.md) | fixed |
| 786 | [The key could not be changed on two machines that pause when alone](786-the-key-could-not-be-changed-with-pause.md) | fixed |
| 787 | [A second create replaced a living service](787-a-second-create-replaced-a-living-service.md) | fixed |
| 811 | [Two machines without storage give up the last disk](811-two-machines-without-storage-give-up-the-last-disk.md) | fixed |
| 812 | [A silent spare and a struck disk kept the service down](812-a-silent-spare-and-a-struck-disk-kept-the-service-down.md) | fixed |
| 821 | [Every cut stalled a guest with many page tables](821-every-cut-stalled-a-sparse-guest.md) | fixed |
| 823 | [A slow handler passed the rehearsal](823-a-slow-handler-passed-the-rehearsal.md) | fixed |
| 824 | [A restart with a missing program ended the service](824-a-restart-with-a-missing-program-ended-the-service.md) | fixed |
| 794 | [A periodic job still fails over](794-a-periodic-job-still-fails-over.md) | fixed |
| 832 | [A client is left waiting after a run of crashes](832-a-client-is-left-waiting-after-a-run-of-crashes.md) | **open**, wholly or in part |
| 840 | [A faulty spare's summonses kept the standby from dialling](840-a-spares-summonses-kept-the-standby-from-dialling.md) | fixed |
| 841 | [A standby gave way before it had asked for its turn](841-a-standby-gave-way-before-it-had-asked.md) | fixed |
| 911 | [Bugs 911 and 912: a program that could not load ended every machine](911-a-program-that-could-not-load-ended-every-machine.md) | fixed |
| 925 | [A narrow digest lets a hang be copied](925-a-narrow-digest-lets-a-hang-be-copied.md) | fixed |
| 926 | [A switchover stalled name lookups](926-a-switchover-stalled-lookups.md) | fixed |
| 929 | [A crash trial freed a sound machine's locks](929-a-crash-trial-freed-locks.md) | fixed |
| 930 | [A surge of requests freed a sound machine's locks](930-a-surge-freed-locks.md) | fixed |
| 931 | [A late copy repeated a datagram](931-a-late-copy-repeated-a-datagram.md) | fixed |
| 932 | [An excused job is copied](932-an-excused-job-is-copied.md) | fixed |
| 933 | [A mapping of one of the machine's files could not grow in place](933-a-mapping-could-not-grow-in-place.md) | fixed |
| 934 | [A surge timed healthy clients out](934-a-surge-timed-clients-out.md) | fixed |
| 842 | [A standby gives up a stuck guest just after its primary has died](842-a-standby-gives-up-a-stuck-guest.md) | fixed |
| 860 | [A reverted replica stood by with its old state](860-a-reverted-replica-stood-by.md) | fixed |
| 890 | [A standing backlog kept the spare cold](890-a-standing-backlog-kept-the-spare-cold.md) | fixed |
| 900 | [A failover lifted the bar](900-a-failover-lifted-the-bar.md) | fixed |
| 913 | [A crash in a rehearsal cost the primary](913-a-crash-in-a-rehearsal-cost-the-primary.md) | fixed |
| 914 | [A restart saved a server that never listened](914-a-restart-saved-a-server-that-never-listened.md) | fixed |
| 915 | [A repeated signal was said not to be given](915-a-repeated-signal-was-said-not-to-be-given.md) | fixed |
| 927 | [A torn frame condemned the input log](927-a-torn-frame-condemned-the-input-log.md) | fixed |
| 928 | [A dial ignored its sentence](928-a-dial-ignored-its-sentence.md) | fixed |
| 940 | [A crash went round the machines, and was never tried](940-a-crash-went-round-the-machines.md) | fixed |
| 941 | [A silent culprit never heard of its reset](941-a-silent-culprit-never-heard-of-its-reset.md) | fixed |
| 942 | [A switchover dropped a crash's trial](942-a-switchover-dropped-a-crashs-trial.md) | fixed |
| 950 | [Unmapping many scattered blocks stalled all clients](950-many-gaps-stalled-clients.md) | fixed |
| 951 | [Tracking by unmapping slows large reads](951-unmapping-slows-large-reads.md) | **open**, wholly or in part |
| 953 | [A file that differs by design costs failovers](953-a-file-that-differs-by-design-costs-failovers.md) | fixed |
| 954 | [A redial waits at a full table](954-a-redial-waits-at-a-full-table.md) | fixed |
| 955 | [A wait for another program's lock passed for a hang](955-a-wait-for-a-lock-passed-for-a-hang.md) | fixed |
| 956 | [A long rehearsal blames the signal](956-a-long-rehearsal-blames-the-signal.md) | fixed |
| 910 | [A restart resets no waiting client](910-a-restart-resets-no-waiting-client.md) | **open**, wholly or in part |
| 1020 | [A lone primary that was short of memory stopped saving when a backup tried to join](1020-a-storing-primary-lost-its-only-thread-to-a-joiner.md) | fixed |
| 1021 | [With storage, a takeover beside a slow etcd stalled clients for 3 to 5 s](1021-a-sole-disk-and-a-slow-etcd-stalled-a-takeover.md) | fixed, by [seats](../three-seats.md) |
| 1022 | [A rollback during the strike of a disk was never repaired](1022-a-rollback-during-a-strike-was-never-repaired.md) | fixed |
| 1030 | [Two stops at once both failed](1030-two-stops-at-once-both-failed.md) | fixed |
| 1031 | [`stop` hid an order to restart](1031-stop-hid-an-order-to-restart.md) | fixed |
| 1032 | [`init` made an added machine that did not fit the others](1032-init-made-a-machine-that-did-not-fit.md) | fixed |
| 1033 | [After a renaming, the only advice was to revive](1033-a-renamed-machine-was-advised-to-revive.md) | fixed |
| 1034 | [An answer of a deploy's trial left after a revival](1034-a-trials-answer-left-after-a-revival.md) | fixed |
| 1040 | [A deploy gave a stored memfd a new inode number](1040-a-deploy-renumbered-a-stored-memfd.md) | fixed |
| 1050 | [A fleet's pair misses a quick restart of etcd, and then can't lose a replica](1050-a-fleet-misses-a-quick-restart-of-etcd.md) | fixed |
| 1060 | [A new runtime scaled the windows of old connections wrongly](1060-a-new-runtime-scaled-old-windows-wrongly.md) | fixed |
| 1061 | [The package lacked three examples](1061-the-package-lacked-three-examples.md) | fixed |
| 1070 | [The lab's `restart` waited for ever for a stop that had failed](1070-the-labs-restart-waited-for-a-failed-stop.md) | fixed |
| 1071 | [A signal was taken for another that had the same id](1071-a-signal-was-taken-for-another.md) | fixed |
| 666 | [The changelog lacked an upgrade step](666-an-upgrade-step-was-missing.md) | fixed |
| 960 | [An old disk served, though a spare that was only late had a later state](960-only-a-late-spare-knew-of-a-later-state.md) | fixed, by [seats](../three-seats.md) |
| 961 | [A lost record could not be restored, though both replicas lived](961-a-standby-that-missed-its-record.md) | fixed |
| 970 | [`abreast signal` crashed in a fleet](970-a-signal-crashed-its-command-in-a-fleet.md) | fixed |
| 971 | [The certificate for etcd expired in silence](971-the-certificate-for-etcd-expired-in-silence.md) | fixed |
| 972 | [A fleet's warm spare was taken for a dropped backup](972-a-warm-spare-was-taken-for-a-dropped-backup.md) | fixed |
| 973 | [A place that a spare could not fill ended its copies of other pairs](973-an-unfillable-place-ended-a-spares-copies.md) | fixed |
| 974 | [In a fleet, every alert ended an hour into a service's outage](974-a-fleets-alert-ended-during-an-outage.md) | fixed |
| 975 | [Bugs 975 and 976: with `when_alone = "pause"`, a server never came to listen](975-a-server-that-could-not-serve-alone-never-listened.md) | fixed |
| 980 | [An append by `RWF_APPEND` overwrote another machine's](980-an-append-by-a-flag-overwrote-data.md) | refused by name |
| 981 | [An open that may create its file gave `ESTALE`](981-an-open-gave-estale.md) | fixed |
| 982 | [An overload by costly requests had no note](982-an-overload-by-costly-requests-had-no-note.md) | fixed |
| 984 | [After both FINs, a connection still had a peer](984-a-closed-connection-still-had-a-peer.md) | fixed |
| 990 | [Once a mount has ended, `sendfile` serves its cached pages](990-an-ended-mount-leaves-cached-pages.md) | fixed |
| 991 | [In an outage, reads queued at the hook](991-reads-queued-at-the-hook.md) | fixed |
| 992 | [A gathered write passed the limit on a file's size, and a later write was dropped](992-a-gathered-write-passed-a-limit.md) | fixed |
| 993 | [Through a mount, a read breaks the reader's own write lease](993-a-read-breaks-the-readers-own-lease.md) | **open**, wholly or in part |
| 994 | [A worker of `io_uring` was taken for its parent](994-a-worker-was-taken-for-its-parent.md) | fixed |
| 995 | [A switchover without a copy kept the backup's hang](995-a-switchover-without-a-copy-kept-the-backups-hang.md) | fixed |
| 996 | [A switchover without a copy stalled clients for over 2 s](996-a-switchover-without-a-copy-stalled-clients.md) | fixed |
| 997 | [A stopped service waits for its spare](997-a-stopped-service-waits-for-its-spare.md) | fixed |
| 998 | [A power cut just after a slow takeover needs a revival](998-a-power-cut-after-a-slow-takeover-needs-a-revival.md) | fixed |
| 1160 | [A test failed its own client's dial](1160-a-test-failed-its-own-clients-dial.md) | fixed |
| 1080 | [A failure during a restart lost the resets](1080-a-failure-during-a-restart-lost-the-resets.md) | fixed |
| 1110 | [A restart waited for a spare that had just died](1110-a-restart-waited-for-a-dead-spare.md) | fixed |
| 1120 | [An asynchronous write that failed cut off other machines' bytes](1120-a-failed-asynchronous-write-cut-the-file.md) | fixed |
| 1094 | [A new service that pauses could not dial before it listened](1094-a-new-service-that-pauses-could-not-dial.md) | fixed |
| 1106 | [A connection to itself ended unlike Linux's](1106-a-connection-to-itself-ended-unlike-linuxs.md) | fixed |
| 1140 | [For a moment after a quick restart of etcd, a protected pair can't lose a replica](1140-a-pair-misses-a-restart-of-etcd-for-a-moment.md) | fixed, by [seats](../three-seats.md) |
| 1090 | [A deploy leaked the old build's mapped files into the new one's memory](1090-a-deploy-leaked-mapped-files.md) | fixed |
| 1091 | [Sound reloads were refused as if they dropped clients](1091-sound-reloads-were-refused.md) | **open**, wholly or in part |
| 1092 | [The wrong certificates for etcd were judged](1092-the-wrong-certificates-were-judged.md) | fixed |
| 1093 | [An outage of etcd used up a restart's way back](1093-an-outage-of-etcd-used-up-a-restarts-way-back.md) | fixed |
| 1100 | [An old disk served, since etcd had forgotten the spare too](1100-etcd-had-forgotten-the-spare-too.md) | fixed |
| 1102 | [A spare with an empty disk vouched for an old state](1102-a-spare-with-an-empty-disk-vouched.md) | fixed |
| 1103 | [A primary and its joiner took each other for rivals](1103-a-primary-and-its-joiner-took-each-other-for-rivals.md) | fixed |
| 1104 | [A backup that has rebooted can't vouch for its primary](1104-a-rebooted-backup-cannot-vouch-for-its-primary.md) | fixed, by [seats](../three-seats.md) |
| 1105 | [Some overloads have no note](1105-some-overloads-have-no-note.md) | **open**, wholly or in part |
| 1107 | [A guest's backlog passes for a backup that clients don't hear](1107-a-backlog-passes-for-an-unheard-backup.md) | **open**, wholly or in part |
| 1130 | [`abreast check` advised releases that don't exist](1130-check-named-releases-that-do-not-exist.md) | fixed |
| 1161 | [An overtaken answer cost a takeover a round trip](1161-an-overtaken-answer-cost-a-takeover-a-round-trip.md) | fixed |
| 1095 | [The upgrade from 0.1.0 forgets a signal's id](1095-an-upgrade-forgets-a-signals-id.md) | an upgrade step |
| 1150 | [A late summons leaves a slow primary alone](1150-a-late-summons-leaves-a-slow-primary-alone.md) | fixed, by [keepers](../two-seats-hold-each-answer.md) |
| 1162 | [In periodic mode, a caught fault can pass for a crash](1162-a-caught-fault-can-pass-for-a-crash.md) | **open**, wholly or in part |
| 1170 | [Any spare's word ended the wait for the pair's own](1170-any-spare-could-vouch.md) | fixed, by [seats](../three-seats.md) |
| 1200 | [A grown mapping lost its stores](1200-a-grown-mapping-lost-its-stores.md) | fixed |
| 1201, 1211 | [A revival misses the latest disk](1201-a-revival-misses-the-latest-disk.md) | fixed |
| 1202 | [A restart dropped the store of descriptors](../a-servers-own-bug-costs-no-more-than-on-linux.md) | fixed |
| 1203, 1204 | [A replay went by its machine's settings](../a-replay-is-exact.md) | fixed |
| 1205 | [A slow look-up of etcd's name was thrown away](1205-a-look-up-was-thrown-away.md) | fixed |
| 1206, 1210, 1212 | [Logs and volumes could not change, and `check` and `init` misled](../data-belongs-in-a-volume.md) | fixed |
| 1207 | [Slow disks showed in no metric](../timing-what-answers-wait-for.md) | fixed |
| 1208, 1209, 1213, 1214 | [Six things that the operator was told wrongly](1208-six-false-words.md) | fixed |
| 1215 | [A backup's estimate of the service's clock ran ahead](1215-a-backups-clock-ran-ahead.md) | **open**, wholly or in part |
| 1300 | [A seat that was never taken stops a takeover](1300-a-seat-that-was-never-taken-stops-a-takeover.md) | fixed |
| 1301 | [A standby that has lost its seat can't bring the service back](1301-a-standby-that-lost-its-seat-cannot-recover.md) | fixed |
| 1310 | [A primary that has begun a claim never puts its record back](1310-a-primary-with-a-claim-never-puts-its-record-back.md) | fixed |
| 1311 | [A revival at a forked etcd leaves two primaries](1311-a-revival-at-a-forked-etcd-leaves-two-primaries.md) | fixed |
| 1312 | [A switchover between two restarts never ends](1312-a-switchover-between-two-restarts-never-ends.md) | **open**, wholly or in part |
| 1313 | [A disk that was put back serves beside one that can't write](1313-a-disk-that-was-put-back-serves-beside-a-full-one.md) | **open**, wholly or in part |
| 1314 | [The simulator misses a destroyed machine's build](1314-the-simulator-counts-a-destroyed-machines-build.md) | **open**, wholly or in part |
