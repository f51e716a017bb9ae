# Limits live in the image, and change by a batch

**The problem.** `files_mib` was 256, nothing measured it, and both replicas fill it at the same write. ZooKeeper died on both after about
20,000 writes of 10 KB. The limit could not be raised either: it was part of the guests' fingerprint, so a backup with a higher one was refused.
Reading the runtime for more found limits on names, threads, timers, signals, descriptors and queues, of which only connections had a metric.

**One table.** `guest/limits.h` has a row for each. The configuration's keys, the status, the metrics and the command are made from it,
the alerts match on a label, and a test holds the guide's table to it. So a new limit can't be added without being seen.

**Options for raising one.**

| option | why not |
|---|---|
| Each guest reads its own machine's setting | Twins differ for as long as the files do, and a failover could lower the limit below what is in use. |
| The limit is in etcd's record | The guests would learn of it at different places in their input, and a pair without etcd couldn't be helped. |
| Poke the primary's guest, and force a checkpoint | It needs a second way into the guest, beside its input. |
| **A batch carries the change, and the image keeps it** | Chosen. Twins agree, and failovers and joins need no code for it. |

**The file and the running pair.** If the image always won, editing both files and restarting each machine in turn would change nothing, in silence.
If the file always won, a failover would undo an urgent raise. So a new primary gives its file's limits as floors.
They are compared with what the operator last gave, and not with the limit in force: otherwise each takeover would undo a server's own `setrlimit`.

**When the command returns.** After two more checkpoints, since the first may have been cut before the change. That holds in periodic mode too,
where the backup runs no batches, and it adds no message.

**The host's own tables** were bounded by `max_connections`, against a guest that lies. A joiner gets its offsets before it knows the pair's limit, so they
are now bounded by the highest that the setting may be.

**Tried,** in a lab on a busy machine, once each, starting from `files_mib = 256`:

| server | what happened |
|---|---|
| MariaDB 10.11 | Its own files took 120 MiB. The table was full after 118 inserts of 1 MB. The raise took 61 ms, 200 more inserts went in, and all rows were there after a kill of the primary. |
| ZooKeeper 3.8 | The status warned by the 14,000th write of 10 KB, at 193 MiB. The raise took 37 ms, and all 30,000 writes were there after a kill. |

**Still open.** A server that ends itself on `ENOSPC` still does so on both
machines. The default of 4,096 MiB and the alerts only make that slow to come, and seen.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Limits

**Both replicas reach a limit at the same moment, so a failover doesn't help.** The call then fails as it would on Linux, and the
guest goes on. But many servers end themselves when a write or an allocation fails, which is [a crash of both servers](../docs/storage.md#a-crash-of-the-server), and without storage takes [a restart](../docs/storage.md#starting-the-server-anew). So every limit is
in `abreast limits`, in [the metrics](../docs/monitoring.md#metrics) and under [three alerts](../docs/runbook.md#abreastnearlimit), the first at 75%.
From there on the status and the log warn too. A limit reserves nothing: only what is used costs memory.

| limit | setting | default | counts | at the limit |
|---|---|---|---|---|
| `memory` | `guest.memory_mib` | 8,192 MiB | Pages that the server has touched | Calls that ask for more give `ENOMEM`. Touching what it has mapped never fails |
| `addresses` | none | 16,000,000 MiB | All that it has mapped or reserved | `ENOMEM` |
| `files` | `guest.files_mib` | 4,096 MiB | The pages of [its files in the image](../docs/guests.md#files) that it has written or allocated. Holes count for nothing | `ENOSPC`. `statfs` shows what is left |
| `file_names` | `guest.max_file_names` | 1,048,576 | Files, folders and links in its volumes, those that it has made elsewhere, and the folders that lead to them | `ENOSPC` |
| `protected_ranges` | none | 24,576 | Stretches of memory that are not plainly readable and writable, such as guard pages and code | `ENOMEM`, as at Linux's `vm.max_map_count` |
| `descriptors` | `guest.max_descriptors` | 1,048,576 | Open descriptors. This is the server's `RLIMIT_NOFILE`. If the server has lowered that, raising the setting doesn't raise it | `EMFILE` |
| `threads` | `guest.max_threads` | 16,384 | Threads | `EAGAIN` |
| `timers` | `guest.max_timers` | 65,536 | Timers from `timer_create` | `EAGAIN` |
| `queued_signals` | `guest.max_queued_signals` | 65,536 | Signals that wait to be taken | `EAGAIN`, for a real-time signal |
| `connections` | `service.max_connections` | 262,144 | TCP connections, with those that are dialled, half-open, in TIME_WAIT, or reset and not yet closed by the server. The default is [lower on a small machine](../docs/guests.md#tcps-limits-and-timers) | A SYN evicts a half-open one older than 200 ms, or is dropped. `connect` gives `ENOBUFS` |
| `half_open` | `service.max_half_open` | 65,536 | Clients' unfinished handshakes | The oldest gives way |
| `accept_queue` | `service.max_accept_queue` | 65,536 | Connections that wait for `accept`. Each listener may have so many, whatever backlog the server gave | SYNs are dropped |
| `unix_accept_queue` | `guest.max_unix_accept_queue` | 65,536 | The same, for Unix sockets | `connect` gives `EAGAIN` |
| `dialling_ports` | none | 32,768 | Ports in use to the destination that it dials most | `connect` gives `EADDRNOTAVAIL` |
| `send_buffers` | `service.send_buffers_mib` | 256 MiB | What connections have [borrowed](../docs/guests.md#tcps-limits-and-timers) to send from | From half of it on, writes wait sooner |
| `receive_buffers` | `service.receive_buffers_mib` | 256 MiB | The same, to receive into | From half of it on, windows are smaller |
| `pipe_buffers` | `guest.pipe_buffers_mib` | 256 MiB | The same, for pipes and Unix sockets | From half of it on, writes wait sooner |
| `epoll_watches` | `guest.max_epoll_watches` | 4,194,304 | Descriptors added to an `epoll` | `ENOSPC` |
| `machine_memory` | none | the machine's | All that the machine, or a control group of `abreast`'s, can't take back. Memory, files and buffers each count twice, for the shadow | Just short of the limit, if the guest and its shadow hold most of the memory, the backup leaves. A server that grows further is held still, so that Linux kills neither replica. If other programs have most of it, **Linux kills a process** |
| `disk` | none | the machine's | With storage: all that is on the store's file system, and all that [the store may yet take](../docs/storage.md#room) | That disk no longer counts. Equal disks fill together, and answers then wait |

[To raise a limit](../docs/operating.md#changing-a-limit) takes one command, and loses nothing. A server that sized itself by a limit as it
started, as Java sizes its heap, keeps that size.

Some limits are met at the start or never: the first thread's stack is 8 MiB, the program may be linked with 127 libraries, `brk` gives 32 MiB
before `malloc` turns to `mmap`, and a file may be 4 TiB long.

### Memory

`memory_mib` is to the server what a machine's memory is on Linux: only the pages that it has touched count. The server may reserve up to
15 TiB of addresses, as MariaDB, a JVM and WebAssembly do, and those cost nothing in a checkpoint, a resync or the shadow.
Its [files](../docs/guests.md#files) and the runtime's connections have limits of their own.

| a call that | fails with `ENOMEM` |
|---|---|
| only reserves, with `PROT_NONE` or `PROT_READ` | Only when the addresses run out. |
| makes memory writable for the first time: `mmap`, `mprotect`, `mremap` or `brk` | If that much more, beside what is in use, would exceed `memory_mib`. |
| does so for a mapping with `MAP_NORESERVE` | If what is in use already exceeds `memory_mib`. |

**A touch never fails.** So a server that is granted much, and touches it only later, can go beyond `memory_mib`. Its further calls for memory then
fail, and the metric shows how much it has. Only running out of the machine's memory ends the server, so act on the alert.

Memory that the server frees, by `munmap`, `MADV_DONTNEED` or `MADV_FREE`, can be used again at once. If it stays unused, each machine, a warm spare included, takes it back
from the guest and the shadow, starting a second or two later. The metric falls meanwhile.

These differ from Linux:

- A page that was only read counts too, until the server lets go of it.
- Each machine counts its own pages. So near the limit a call may fail on one twin only, which costs a checkpoint.
- All mappings lie together, high up. `MAP_32BIT`, and a fixed address elsewhere, are refused. A mere hint of one is ignored. So a program built with a sanitizer can't run,
  nor Java's ZGC. G1 and Shenandoah do.
- `mprotect` works on the first stack, and on the data of the program and its libraries, also where the loader has made that read-only. `mprotect` is refused, by name, for their code and
  constants, which are in no checkpoint. A library that was loaded with `dlopen` has no such limit.
- `MADV_WIPEONFORK` gives `EINVAL`, as on an old kernel.
- `sysinfo` gives `memory_mib` as both the total and the free memory. `/proc/self/stat` and `statm` give all that is mapped and accessible
  as resident, up to `memory_mib`. Twins could not agree on the true figures.

## The rules in 0.3.0

| when | the limit is |
|---|---|
| the service starts empty | What the file of the machine that starts it says. |
| a backup joins | The primary's. The files need not agree. |
| a machine becomes the primary | Unchanged, unless that machine's file had a higher one when its `abreast` started. |

So no failover lowers a limit. `--set` can, down to what is in use. `abreast limits` says where the file differs from the running pair.
