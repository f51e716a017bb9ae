# Processes in slots

**Problem.** A guest was one process. In outside testing, ten of the thirteen real servers that didn't run as shipped were stopped by a second process or a script.
[A process object](a-process-object.md) had set apart what Linux keeps for each process. This step adds the second process. [docs/processes.md](../docs/processes.md) says what users get.

## The design

Each process has a [slot](../src/guest/core/slots.h) of the one image, and runs in a host process that maps that slot, its [vessel](../src/guest/core/vessels.h). A baton passes between vessels, at one branch of `run_others()`.
The queues of turns are still the guest's, so twins run processes in the same order. The guest parks in vessel 0, and a vessel is made when it is first needed. So the link, the store and the comparator know nothing of processes.

| question | options | chosen |
|---|---|---|
| Where does a process run? | One host process that switches its mappings: outside testing measured 197 to 785 µs a switch, against 4 to 21 for a futex. All in one address space: that can't `fork`. | Vessels. |
| When may a server fork? | Always: but shared mappings would then have one address in every guest, and the first process only a slot's addresses, which would break servers that run today. | By a setting, which `abreast init` writes if its trial of the server meets a fork. It is part of the release, so a deploy changes it, and an edited file alone keeps no machine out. [Writes are found by a scan](scanning-the-vessels-that-ran.md). |
| How does the runtime reach a process that is not running? | Moving to its vessel costs two hand-overs, and loses the caller's buffer. | The *view*, a second mapping of the whole image. A byte's address there is the same in every vessel, so it also serves as a futex's key and as the scavenger's name for a page. Only truncating a file that another process has mapped privately visits a vessel. |
| Where is shared memory? | At an address of each process's choice, which would change a vessel's table from addresses to pages, and tracking will need that fixed. | At one address for all. A file's piece is one `Mapping` that belongs to no process, and holds the file's bytes. Whatever needs a second address is refused by name. |
| How do a process's other threads end? | Deleting them, as the trial did in effect, would leak what their stacks hold: interests, counts of descriptors, waits for mutexes. | As on Linux: each has a `SIGKILL` pending, unwinds its call, and ends on its way out. The last takes the process apart. |
| `vfork` | A copy, with a parent that waits: then `posix_spawn` can't report its error. | The child borrows the `AddressSpace`, and keeps a slot free for its `execve`. |
| When does the server end? | With its last process: a master that crashed would leave workers that nobody minds, and no restart. With its first: no daemon would run. | With its main process, which hands that role on only by exiting with status 0. |

Smaller things that a second process broke, and that the trial had shown or that reading found:

- `run_others()` may be called on the server's own stack, which is in its slot. So a batch that has parked goes back to that vessel before it returns, even if another process is next.
- A process that ends moves to vessel 0 before its slot becomes garbage, since the runtime calls libc, whose data is in the slot. So slot 0 is never used again.
- A `signalfd` is inherited, and PostgreSQL has one in each backend. Telling them all of each signal would wake every process, so each remembers who has asked it.
- The watchdog's timers count one vessel's time. So a hand-over also takes the turn away once a batch has lasted 100 ms.
- A child's crash counts as a setback, so that it is not copied over a twin whose child is well.

## What failed

- **A child's `execve` of a large program gave `EFAULT`.** The runtime mapped memory for the tags of a machine's file when it first needed them, and so only one vessel had it. A search for all that the runtime maps or sets after the start found nothing else. The tags now have rooms in one mapping that is made at the start.
- A child that had lowered `RLIMIT_NOFILE` left that limit to the first process, since the guest goes on as that one after an end, and so saw no switch.
- The class for files in passage had the name of a structure of the leases. Only the linker's optimizer noticed.
- **A restart or a deploy emptied System V's segments,** which Linux keeps. An independent check found it. They are now records of [the hand-over](../docs/internals/handover-format.md).
- **A deploy signalled only the main process, whose end was the server's.** So Redis behind a script without `exec` never saved, and lost its keys. The same check found it. Every process is now signalled, and the deploy waits for the last.
- gunicorn's workers died of `ENOSYS` from `setgroups`, where they expect `EPERM`.

## Results

Each of [the servers that were tried](../docs/servers.md) ran once, on two crowded cores, with six connections and a few dozen requests. They show that it works, and not how fast. No image differed, and no call was refused.

**Passing the baton on the same processor** took pgbench (50 clients, scale 10, `--mode solo`) from 341, 339 and 320 transactions a second to 581, 987 and 676. The runs alternated, on ten cores that compilers shared, with 0.2 to 4.2 s stolen from the whole machine in each.
A plain futex woke the next vessel on an idle processor, with cold caches.

## What is left

- A fork of over 64 MiB stops every process while it copies, and not only its own. Each child has its own copy of an executed program's code.
- A vessel's page tables are not freed when its process ends, and a backup makes a vessel only when that first runs.
- **A revival changes every process's number,** so that OpenSSL reseeds, and PostgreSQL then [crashes over its own lock file](../docs/known-issues.md). Keeping the numbers would repeat entropy. A revival resets all connections anyway, so it should start a server of several processes anew on its files.
- **PostgreSQL is slow in a pair,** and has no figure from a quiet machine. Beside compilers, pgbench with 50 clients made about 200 transactions a second without storage, and 33 to 43 with it. On two cores at a load average of 150 it lost its backup, as "each checkpoint stops the guest for too long".
- Not run: `./run bench postgresql-faults`; a query that computes for seconds; the input log with several processes; a store of `b5dafe61` under this host. A query that spilled about 280 MB to files did not end in a minute, with `--verify`.
- The status's table of limits has no row for processes.
- Priority-inheriting futexes, and `EPOLLEXCLUSIVE`, without which each connection wakes every worker.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Servers that were tried

These are Debian 12's, with its own command lines and configurations, but for paths, users and addresses. Each kept its clients' connections through a checkpoint, a kill of the primary, a join and a cut of all power, with `--verify`.

| server | started by | notes |
|---|---|---|
| [PostgreSQL 15](../docs/postgresql.md) | `postgres` | pgbench's transactions were counted |
| nginx 1.22, four workers | `nginx -g 'daemon on; master_process on;'` | |
| Apache 2.4, `event` and `prefork` | `apachectl start` | |
| HAProxy 2.6, master and worker | `haproxy -Ws` | With a small configuration of its own |
| gunicorn 20, `gthread`; uvicorn 0.17 | their scripts, with three workers | |
| [Redis 7.0](../docs/redis.md) | `redis-server redis.conf` | With `BGSAVE` of a few keys at each step |
| Tomcat 10 | `tomcat-start.sh` | Without `--verify`. The JVM is refused a write to `/proc`, and carries on |
| Static Go 1.19 | itself | One process: see [programs](../docs/programs.md) |

### What works

| area | supported |
|---|---|
| starting and ending | `fork`, `vfork`, `posix_spawn`, [`execve`](../docs/programs.md), `wait4`, `waitid`, `SIGCHLD`, zombies, orphans and `PR_SET_PDEATHSIG` |
| signals | `kill`, `tgkill` and `sigqueue` between processes; groups and sessions; each process's own timers and `signalfd` |
| shared memory | `MAP_SHARED`, anonymous or of `/dev/zero`; System V's `shmget`, `shmat`, `shmdt`, `IPC_STAT` and `IPC_RMID`; shared mappings of the server's own files and of volumes. Futexes, semaphores and mutexes work there, robust ones too |
| descriptors | Inherited ones, listeners included; `SCM_RIGHTS`, `SO_PEERCRED`, `O_ASYNC` and `F_SETOWN` on Unix streams |
| locks | `fcntl`'s and `flock`'s, between processes |

### What is refused

Each of these is [named as a refusal](../docs/guests.md#when-a-call-is-refused).

- `clone` with other flags than those of a thread, of `fork` or of `vfork`. `MADV_DONTFORK`. Stopping a process by a signal. Another process's limits. System V's semaphores and messages.
- Shared memory has one address in all processes. So a process can't map the same shared bytes twice, grow such a mapping, or choose its address. Two shared mappings of a file may overlap only if the first holds the second.
- A file can still be mapped shared and writable with `MAP_FIXED`, but only by one process, which then can't fork.

### What differs from Linux

- A process that waits in `vfork` is killed only once its child has let it go. `PR_SET_PDEATHSIG` waits for the parent's whole process to end.
- A child's processor time is not counted. `/proc/self/stat` and `statm` show the memory of all processes, and a parent of 1, and `/proc` has no other process of the server's.
- Processes that wait for each other's locks get `EDEADLK` only on the server's own files and on volumes.
- Unix sockets that are on their way only through each other are never closed.
- A deploy keeps no mapping in place: files and the store of descriptors are copied. So are System V's segments, which outlast a deploy or a restart, at other addresses, unless that has `--drop-store`.
