# A fork is fatal only before the first client

**Problem.** "Never run half protected" seems to ask that any refused call stop the service. But a refused call
has done nothing, so nothing has escaped. The danger is the opposite one: a server that ignores the error
and limps. nginx's master opens its ports, fails to fork its workers, and waits for ever, looking healthy.

**Options.** Nothing was measured.

1. *Every refusal is fatal.* Debian's servers all probe for things that they can do without. And both twins make
   the same call, so one `BGSAVE` from any client would destroy both copies of the data.
2. *None is.* The limping server is reported as serving and protected.
3. *A list of fatal calls.* The same `fork` is harmless in Redis's `BGSAVE` and hopeless in nginx's start.
4. **By the call and its moment.** Chosen. `fork`, `vfork` and `exec` end `abreast run` if they come before the first
   connection is accepted. A server that forks then is built around it, and holds nothing yet that could be lost.
   After that, no refusal ever ends the guest.

What is left is the server that forks for each connection: it runs, protected, and serves nobody. The refusal
shows in the status. `abreast doctor` catches it beforehand, and that is why it makes a connection of its own.

The list of refusals is in the image. In the machine's own memory it would have been empty on every machine but
the one that ran the server's start.

**What this missed.** The worst case made no refused call at all. Pointed at etcd, the doctor showed a Go panic with one of
the runtime's own addresses as a slice index. A trapped call runs on the caller's stack, and a goroutine's is a few KiB with no
guard page, so the runtime had silently overwritten its neighbour. Go programs are now refused at launch, by their
`.go.buildinfo` section. The calls that work on paths, which hold several 4 KiB buffers, moved to a stack of their own. Since then the
[whole runtime has](a-stack-for-each-threads-calls.md), and Go is refused only for its clock.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### When a call is refused

A call that the runtime can't support does nothing, and fails with an error. So nothing escapes the checkpoint, and a
server that carries on is wholly protected. The call is named and counted in the status as one of `refused_calls`, has
[an alert](../docs/runbook.md#abreastcallsrefused), and is named once on standard error:

```
abreast guest: The system call fork was refused: a guest is one process, and can't start another.
```

In these cases `abreast run` stops instead, with the reason and exit status 1:

| the server | because |
|---|---|
| is neither an x86-64 program nor a script with a `#!` line | The runtime can't load it. |
| calls `fork` or `vfork` before it has accepted or dialled a connection, and [`guest.max_processes`](../docs/processes.md) is 1 | It is becoming a daemon or starting workers, and would limp without them. After the first connection these only fail, as for Redis's `BGSAVE`. |
| has [a volume](../docs/guests.md#files) that can't be filled | It would start from half of its files. |
| exits before it has served anybody, and neither a backup nor [a disk](../docs/storage.md#a-crash-of-the-server) has its state | Nothing is left to carry on from. |
| has a file open that is different on the backup's disk, and the image has no copy of it | Only the backup stops. See [files](../docs/files.md#the-machines-files). |

If the server was started and then stopped, the next start needs `abreast create --discard-state`.
Once the service has a state, a machine whose own copy of the program can't be loaded uses the service's.

### What works

| area | supported |
|---|---|
| sockets | TCP, listening or [dialling](../docs/guests.md#connections-that-the-server-opens), on `AF_INET` or dual-stack `AF_INET6`; blocking or not; `read`, `recv`, `readv`, `recvmsg`, `recvmmsg` and the matching writes; `sendfile`; `MSG_PEEK`, `MSG_WAITALL`, `MSG_DONTWAIT`, `MSG_NOSIGNAL`; `shutdown`; a client's urgent byte (`MSG_OOB`, `POLLPRI`, `SIOCATMARK`), though the server can't send one; [options](../docs/guests.md#socket-options) |
| names | [DNS, UDP to named peers, listing interfaces, and dialling itself](../docs/names.md) |
| waiting | `epoll` (level, edge, oneshot, nested five deep), `poll`, `select`, sleeps, and loops that never block |
| descriptors | `dup`, `fcntl` flags, `FIONBIO`, `FIONREAD`; `eventfd`, `timerfd`, pipes, stream socket pairs |
| memory | `mmap`, `munmap`, `mremap`, `mprotect`, `brk`, `madvise`. [Only touched pages count](../docs/guests.md#memory) |
| files | Reading the machine's files; making and changing [its own, and those in volumes](../docs/guests.md#files), and [`inotify`](../docs/files.md#watching) on those; logs; standard output and error |
| code | `dlopen` and JITs, at any time. The code is copied into the image, so a backup runs the primary's copy. The runtime exports only some of libc's function names, and a library's own wrappers of those functions are still called |
| programs | [`execve`, scripts and static programs](../docs/programs.md) |
| Unix sockets | Streams and pairs, between the server and itself, with `SCM_RIGHTS` and `O_ASYNC`; datagrams to [`NOTIFY_SOCKET`](../docs/guests.md#systemds-protocol) |
| threads | They [take turns](../docs/guests.md#threads): mutexes, robust ones too, conditions, local storage, joining and cancelling |
| signals | [Those that the server sends itself](../docs/guests.md#signals), those of its timers and faults, and those of `abreast signal` |

### What is refused

`fork`, unless [it is allowed](../docs/processes.md). Raw sockets, and other programs' Unix sockets, such as syslog's. Devices and named pipes.
System V's shared memory, with one process. Mutexes that inherit priority. Changing to another user, and `chroot`. `O_ASYNC` on anything but a Unix stream, enlarging a pipe,
`RENAME_EXCHANGE`, seals, `fallocate` with any flag, and a server stopping itself by a signal. `splice` gives `EINVAL`, at which Go reads and writes instead.
`execve` has [a few refusals of its own](../docs/programs.md).

Redis retries a failed `fork` without a pause, but backs off if the child dies. So a `fork` that is tried again from the same place within 2 s, with a new file made in between,
is given a child that was killed before it ran. That call is named as refused too.

### What differs from Linux

- **Time** moves with each batch of input. It stands still while the server computes, until [a turn is taken away](../docs/guests.md#threads), and
  jumps forward after an outage. See [Clocks](../docs/guests.md#what-differs-from-linux).
- **`getrandom` and `/dev/urandom`** draw from [a ChaCha20 stream](../docs/guests.md#tls-and-entropy) that belongs to the
  connection last read from. `RDRAND` and `RDTSC` are not agreed. Using them is safe, but costs a checkpoint whenever they
  change an answer.
- **Memory protection** is enforced in what the server maps, threads' guard pages included, in up to 24,576 stretches. It is not enforced
  in static data. Touching unmapped memory faults, in up to 4,096 gaps at a time. A call with a pointer that would fault gives `EFAULT`, and is
  [named as a refusal](../docs/guests.md#when-a-call-is-refused). A buffer of up to 8 MiB gives `EFAULT` even if only a later part is bad, where Linux may give the count so far.
  The calls by which libunwind and Abseil test a pointer also notice unmapped memory: `msync`, writing to a pipe, and `rt_sigprocmask`.
- **The server's code stays as it is,** unless you set `checkpoint.patch_stores = true` to have a few instructions [patched in memory](../docs/internals/checkpoints.md#patched-stores), which is faster under heavy load.
  Set that only if neither the server nor its libraries ever check or copy their own machine code. Node copies it for each worker, and would crash.
- **A mapping of a file** is a copy, made at once and [kept up to date](../docs/files.md#locks-mappings-and-proc). `mremap` copies it again if it has to move, or is of one of the machine's files, and can't grow one that is private and writable, nor shared anonymous memory.
- **`setrlimit`** works as for a user without privileges, who can't raise a hard limit. The hard limits start at [`max_descriptors`](../docs/guests.md#limits), 8 MiB of stack, and 0 for
  core dumps and raised priorities; the rest are unlimited. The limits on descriptors, addresses, data, file size, threads and queued signals take effect.
  Lowering the stack's limit doesn't shrink the first thread's stack, and a limit on processor time is refused. `getrusage` gives only processor time.
- An urgent byte can still be read after a reset, but `POLLPRI` no longer shows it.
- The server's process number is 2, until the service is [revived](../docs/guests.md#tls-and-entropy). Its machine is named `abreast`, and has `guest.cores` processors. The server starts in `guest.folder`, which `guest.user` must be able to reach. A machine needs that folder only to start the server, as in a deploy or a restart.
- The server's user and groups keep the numbers that they had where the service started. On a machine where `guest.user` has other numbers, the owners of the disk's files are translated, but `/etc/passwd` is not.
- A listener on a loopback address, or on IPv6 alone, is reached only by the server itself.
  There is no Nagle delay: output leaves when the server next polls or blocks. [Socket options](../docs/guests.md#socket-options) have a table of their own.

The runtime is no sandbox. It keeps an honest server's state inside the checkpoint. A hostile server is held back only by
being an unprivileged process whose shared rings `abreast` doesn't trust.
