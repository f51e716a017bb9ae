# A watch on the address space's lock

## The problem

Since [bug 168](bugs/168-a-write-without-a-fault-escaped-tracking.md), each cut read all of the guest's page tables, in case a debugger had lifted a page's protection.
That was [nine tenths of each pause](where-the-main-loads-time-goes.md), 2 to 3 ms for 4 GiB, and it nearly never found anything.

## The design

`/proc/PID/mem`, `process_vm_writev` and `ptrace` all lift a protection while they hold the address space's lock. Outside testing found that the tracepoints of that lock show all three, on Linux 6.1 too.
So a cut searches only if something other than the guest has taken the lock since the last. Its prototype differs from what was built:

| question | the prototype | built | why |
|---|---|---|---|
| Is the writer still at work? | It counted acquisitions and releases. | A cut that has seen one takes the lock for writing, by a `UFFDIO_REGISTER` of nothing, and then searches. | A lost event spoils a count for good. And one tracepoint costs other programs half as much as two. |
| Lost events | Rings of 256 KiB, and blind for ever after an overflow | Rings of one page that overwrite themselves. Only the head is read. | Nothing can be lost. 32 processors lock 0.5 MiB, where they would lock 16. |
| The search's own locks | It passed over its whole process. | The kernel's filter passes over a thread only while that has the name `abreast-search`. | Filling a joiner's page tables is a foreign access too. |
| Several cores | not watched | One filter names all the spaces. | The count of events doesn't grow with the cores. |
| Processors that come and go | not watched | `cpuhp_exit` is watched too, and the watch is then made anew. | An event ends for good with its processor, as in a suspend. |
| Setting up | in the first pause | on a thread of its own, while cuts go on searching | The first event takes 4 to 60 ms to open, and the last 60 to 150 to close. |
| A later Linux may lock otherwise | | Each watch first sees all three writes to a child, and the lock of each space. | Otherwise the search stays. |

A BPF program could count in one word, for all processors. It was not tried: it would take more privileges, and another library.

## What it gains

A cut's whole `take_all` now [takes 7 µs](what-a-pause-holds.md), for a guest of 0.5 GiB. The watch was not timed apart from the changes that came with it.
[Runs that only skipped the search](where-the-main-loads-time-goes.md#the-tail-that-is-left-without-the-search) took the main load's p50 from 8 ms to 2, and its p99 from 19 to 4.6.

## What the search had hidden

- **A page that lost its protection just after the guest had put it back** was given to that cut as usual, and then forgotten. The next cut's search found it again. Now there may be no next, so all that a search finds is protected anew.
- **A deploy's trial** learnt from the search that its guest had died with its notes unpublished. It still searches.
- My first watch never began: to read `pagemap` takes the lock twice, and I had demanded one record. Each cut searched, and the log said why.

## What it costs other programs

Every address space's lock on the machine passes the filter. These are the best of nine runs of a small program, on an idle EPYC with Linux 6.18.

| watches on the machine | 0 | 1 | 2 | 50 |
|---|---|---|---|---|
| `mmap` and `munmap` of a page, µs | 4.4 | 5.3 | 5.3 | 9.7 |
| a page fault, µs | 2.3 | 2.3 | 2.2 | 2.0 |
| `fork` and `exec`, µs | 699 | 710 | 703 | 784 |

On Linux 6.1 each page fault takes that lock too, and the tracepoint spells out a control group's path. That was run only in an emulator, whose times say nothing. `InaccessiblePaths=/sys/kernel/tracing` in the unit turns the watch off.

## On Debian's kernel

Debian 12's 6.1.0-50 was booted in QEMU 7.2, with its systemd.

- Under the package's unit, and confined as a replica is, a small program's watch began and saw each write. It began anew after a processor had gone offline, and again after that had come back, and then saw a write from there.
- The six tests of `Watching` that unmap pages passed.
- Two of about 30 starts hung the emulated kernel, with a thread for each emulated processor. The one with a backtrace stood for ever on the tracepoint's own five-byte no-op in `pagemap_read`.
  Linux patches that place by way of a breakpoint, so I take it that the emulator kept a stale translation. That is not proven, and no real machine with 6.1 was tried.

## Other programs' BPF

A BPF program on a tracepoint can refuse a record, which no perf event then gets. So it could hide a debugger's write until the scrubber found it.
Only a program of the type `BPF_PROG_TYPE_TRACEPOINT` can be attached there. So a watch begins only if none is loaded, and is made anew whenever any program is loaded or unloaded.
Linux reports those as side-band records, which no program can refuse, on the events that already watch for processors. A cut pays nothing for it.

| option | why not |
|---|---|
| Ask at each cut what is attached (`PERF_EVENT_IOC_QUERY_BPF`) | It takes the helper's capability, so two wake-ups in each pause. And it misses a program that came and went between two cuts. |
| Take the lock at each cut, and demand a record | A program may refuse only some records. |
| An instance of ftrace, which no program filters | It outlives a killed replica, and needs a writable tracefs. |
| A program of our own on the raw tracepoint | It would keep the speed beside such agents, and is the next thing to try. It means code of ours in the kernel. |

The price is that the unit allows `bpf()`, which only the helper has a capability for, and that cuts search while a watch is made anew, as when systemd starts a unit with a filter.
The tests fake the programs, since a real one would disturb each watch on the machine.

## What is left

- **A reader costs a search too,** as `ps` does for the command line. One that reads `smaps` holds up that cut until it has finished. So the search keeps its slices and its threads.
- A machine that has a BPF program for tracepoints loaded, as some security agents do, searches at each cut.
- In a container the filter would need the guest's number outside it, so the search stays.
