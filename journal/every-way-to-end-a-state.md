# Every way to end a state

Abreast must never end the last copy of a service's state. Bugs 11 to 22 were each a way in which it did, so this lists all the others: each exit, uncaught
exception, kill and change to spare, in `abreast`, a fleet's agent and the unit. They were found by searching `src/` for `fail(`, `become(`, `throw`, `or_throw`,
`_exit`, `abort`, `kill(` and `die(`. A reviewer then held it against the code, and added the rows that are marked †. A later reading, which also searched for threads that catch nothing, added or corrected those marked ‡. Add a row with each new one.

## A replica becomes a spare, which ends its guest

| where | when | can it be the only copy? |
|---|---|---|
| `Backup::keep_session` | The record has left it out. | No: the primary that wrote that has the state. |
| `Backup::keep_session` | A join has failed. | No: the arbiter has just shown that it is not enrolled, so it never had a claim. |
| ‡ `Primary::step_down` | The record names another primary. | No: that one took over with the state. If an operator has revived an older state there, or made a new one, this is the history that was given up. |
| `Primary::claim_first_epoch` | The record changed before the service had started. | No: no client has been answered. |
| `Backup::on_guest_lost`, `Primary::on_guest_lost` | The guest has died, or has broken its rings or queues. | The state has gone already, or the server has overwritten the runtime's memory. A guest that is only [stopped](bugs/16-a-backup-threw-away-a-stopped-guest.md) is kept. |
| ‡ `Spare`, in four places | It needs another guest. | No: a spare has no state. A warm copy is none. |

## A state is overwritten

| where | when | can it be the only copy? |
|---|---|---|
| † `Backup::meet_cut` | A checkpoint is whole. | The primary has it too. But it may be the only one that is *well*: see [bug 6](bugs/06-a-deadlock-was-copied-over-the-healthy-twin.md). |
| ‡ `RealEnvironment::give_up_shadow`, `discard_shadow` | Memory is short, or a cold spare's place has been taken. | No: a shadow is the only copy of a checkpoint only while that is being installed, and is kept until then. |
| † `Primary::keep_session` | A stale state is revived, which resets its connections. | Only after an operator's confirmation. |

## `abreast` ends

| where | when | can it be the only copy? |
|---|---|---|
| `Node::may_end` | SIGTERM, [SIGINT](bugs/17-ctrl-c-ended-the-last-replica.md), or [the death of its agent](bugs/18-a-fleets-agent-took-the-last-replica-with-it.md). | Only in `solo` mode, which promises no backup. Any other waits until it is a spare. |
| † `Node::is_dispensable` | SIGTERM, to a replica to which etcd shows that the service has gone on from another state. | It is the only copy of a history that has been given up. Its status says so beforehand. |
| `Loop::answer` | A fleet's agent orders it to leave. | No: only a spare obeys. |
| `Watchdog` | [Its main loop is stuck.](bugs/11-the-watchdog-killed-the-last-replica.md) | No: only a spare, or a replica that a later epoch's record leaves out. |
| `Primary::on_guest_lost` | A lone primary's guest is lost. | The state has gone already. |
| `Backup::advance` | It has other files than its primary. | No: only once the record has left it out. |
| `Spare::on_welcome`, `Spare::on_guest_lost`, `Node::on_message` | It is no twin, its guest can't start, or the primary speaks another version. | No: it is a spare. |
| `Loop::read_guest` | The server forked as it started. | No: [it has had no connection](bugs/19-a-helper-program-ended-a-server-that-dials.md). |
| ‡ Constructors, `wait_for_arbiter`, `start_guest`, `~GuestProcess`, `hear_shared_mac` | Something that it needs can't be had. | No: these ask for it only before it has a state, or after it has given that up. A takeover changes no filter. |
| ‡ `discard_shadow`, `resident_bytes`, `exit_reason` | A call on its own memory, image or child fails. | A lone primary makes these calls too, but they acquire nothing, and Linux has no reason to fail them. |
| ‡ `be_replica_process` | Its agent died as it started. | No: it has no guest yet. |
| ‡ Its own libraries | One is overwritten in place, as the server's may be. | It was, and on both machines together. [It now runs copies.](bugs/13-an-update-of-a-library-kept-every-backup-out.md) |
| `forget_permit` | The permit to start empty can't be removed. | No: that is before the first lease. |
| A join's tracker, threads and descriptors | They can't be had. | It doesn't end: [the join fails](bugs/14-a-joiner-ended-a-lone-primary.md). So does a feed. |
| † `EtcdWorker` | Its thread is stuck until 4,096 requests wait, as it may be in looking up a name. | It was. The requests are now lost, as on a network. |
| † `encode_record`, `send_message`, `encode_testimony` | Some text is not UTF-8, such as the state folder's path in a `Welcome`. | It was. Such bytes are now replaced. |
| † The image's thread takes the guest for gone | Four million writes wait to be protected, or a read of the page map fails. | It was, though the guest lived. Now only the link fails. These two were found by reading, and have no test. |
| † The image's thread takes the guest for gone | Its memory has gone, or its list of holes makes no sense. | The state has gone already, or the server has overwritten the runtime's memory. |
| † Linux's killer | The guest and its shadow fill the machine, as they grow or at a resync. | It was, and on both machines together. Now [the backup and the shadow go first](bugs/22-freed-memory-was-never-given-back.md). **Yes,** still, if a burst takes the reserve before `abreast` has seen it on either machine: Linux can't refuse a touch. And if the guest alone fills the machine, as on any Linux. |
| † `Loop::look_at_memory` | For that reason. | No: a backup leaves as for SIGTERM, and a replica gives up only its shadow, when that holds nothing which it has confirmed. |
| Any signal but those above | | It doesn't end: they are logged. SIGKILL is a machine's failure. |
| `ABREAST_CHECK`, a real fault | One of its own invariants is broken. | **Yes.** To go on could give wrong answers. Fuzzers look for input that leads there. |
| `std::bad_alloc`, and checks of OpenSSL's allocations | `malloc` fails. | **Yes,** but Linux fails it only under `vm.overcommit_memory = 2`, with which `abreast` can't start, or under a limit on addresses that is set later. Then 256 MiB of heap are reserved already. |

## The runtime ends its guest

| when | can it be the only copy? |
|---|---|
| Something that it needs at the start is missing. | No: the server has not run. |
| The server exits, or faults with no handler. | **Yes,** as on Linux. |
| One of its libraries is overwritten in place. | It doesn't end: [it runs copies](bugs/13-an-update-of-a-library-kept-every-backup-out.md). |
| The host's rings are broken, or Linux refuses to protect a page that it has protected before. | **Yes.** The first means that the server has overwritten them. For the second, the limit on protected ranges keeps below Linux's own. |
| ‡ A search or a measurement of its image fails, or the setting of its timer. | These run at any time, but they acquire nothing, and Linux has no reason to fail them. |
| ‡ Linux refuses to watch a stretch again whose page table has been freed, which is done only before Linux 6.14. | **Yes.** The writes there would be in no checkpoint. It takes the kernel's own memory to have run out. |
| † One of the runtime's own invariants is broken, or another core's process has ended. | **Yes,** as for `abreast`'s invariants, and as when Linux kills one thread. |
| Its host, or its first core, has ended. | That host was the replica. |

## The agent, and the unit

| what | can it be the only copy? |
|---|---|
| `WarmCopies::end` kills a copy. | No: a copy that has had no order is a spare. |
| ‡ A new agent overlooks the replica that outlived the last one. | It could. That ended nothing, but the agent could give the replica's socket to a warm copy, and then nobody offered its empty place. `server_at` took a socket whose queue was full, as after a long stall, for one that nobody served. The agent now waits. |
| `FleetFiles` ends a guest. | No: that has never run. |
| The agent ends, or its watchdog ends it. | No: its replica takes that as SIGTERM, and `KillMode=process` leaves it running. |
| `systemctl stop`, a restart, a shutdown | No: each sends SIGTERM, and has no limit on its wait. |
| An upgrade of the package, `needrestart` | No: nothing is restarted. |
| systemd's watchdog | No: the unit has none, and `abreast` turns off any other. |

## No backup can join

That leaves the last copy to the next reboot.

| cause | now |
|---|---|
| [Another package](bugs/12-an-unrelated-package-kept-every-backup-out.md), or [an update of the server's files](bugs/13-an-update-of-a-library-kept-every-backup-out.md) | It joins. A machine that never had the files says what to copy. |
| [Too little locked memory](bugs/15-many-cores-outgrew-locked-memory.md) | It joins. |
| [A mistake in another service's file](bugs/128-a-broken-service-file-stopped-every-agent.md), in a fleet | It joins. |
| The primary's machine can't hold the guest twice | It is refused, with the reason, until the server has freed memory. |
| A kernel with another layout, or a release of Abreast with other messages | It is refused, with the reason. Go back to the old one on that machine. |
