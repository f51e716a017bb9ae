# Processes in slots

**Problem.** A guest was one process. In outside testing, ten of the thirteen real servers that didn't run as shipped were stopped by a second process or a script.
[A process object](a-process-object.md) had set apart what Linux keeps for each process. This step adds the second process. [docs/processes.md](../docs/processes.md) says what users get.

## The design

Each process has a [slot](../src/guest/core/slots.h) of the one image, and runs in a host process that maps that slot, its [vessel](../src/guest/core/vessels.h). A baton passes between vessels, at one branch of `run_others()`.
The queues of turns are still the guest's, so twins run processes in the same order. The guest parks in vessel 0, and a vessel is made when it is first needed. So the link, the store and the comparator know nothing of processes.

| question | options | chosen |
|---|---|---|
| Where does a process run? | One host process that switches its mappings: outside testing measured 197 to 785 µs a switch, against 4 to 21 for a futex. All in one address space: that can't `fork`. | Vessels. |
| How are writes found? | Tracking each vessel is a redesign of the tracker. Comparing only from the first fork on would need the host to change its way in mid-run, on both machines and for each stored state. | A setting, off by default. With it the host compares from the start. It is in the fingerprint, and a guest that is handed an image with another value ends. |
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

## Results

Each of these ran once, on a machine with a load average of about 80. They show that it works, and not how fast.

| trial | outcome |
|---|---|
| [nginx](../tests/system/test_processes.py) as a daemon with four workers, and 16 connections. Forced checkpoints, two kills of the primary, two joins and a cut of all power, with `--verify` and `--inject all` | Each connection kept its worker, and its count of requests had no gap. No image differed, and no call was refused. |
| The same with a server that forks for each client, and counts in shared memory | No gap, with a fork at each step. |
| [`processes_test`](../tests/guest/processes_test.cc): 20 checks that also run on Linux, and 10 tests of twins, limits and refusals | 27 of 30 passed at the first run. The three others are below. |
| PostgreSQL 15 with its default shared memory, in a volume, through a kill and a cut of all power | It started, forked backends, and answered a query afterwards. pgbench never ran, since the trial named no database, so **no transaction was checked.** One `prctl` was refused twice. Answers waited 252 ms for a checkpoint at the median, with `--verify`. |

The three failures are mended in the code, but **the mends have only been built, and not run:**

- `settings` found a bug. A child that had lowered `RLIMIT_NOFILE` left that limit to the first process, since the guest goes on as that one after an end, and so saw no switch.
- `descriptors` passed, but the test didn't expect the advice about a listener on loopback.
- `programs` failed on Linux, by a mistake in its line of Python. So **a child's `execve`, `posix_spawn` and `leave_borrowed_space()` have never run in a guest.**

The first run of the two system tests also failed, at the power cut, because their labs had no storage.

## What is left

- **The older tests have not run on this change,** though it touches the scheduler, signals, memory and Unix sockets of every guest. Nor have the states of earlier runtimes, clang-tidy or the main load.
  With one process a switch of threads has one more comparison, and a cut loads FS twice more.
- **Tracking.** Until each vessel's writes are tracked, a checkpoint costs what exists, and not what was written.
- A fork of over 64 MiB stops every process while it copies, and not only its own. Slots are copied by `pwrite`, without comparing first: that would save dirty pages only once those are tracked.
- A vessel's page tables are not freed when its process ends, and a backup makes a vessel only when that first runs.
- Deploys, rehearsals, revival, the doctor and the status's table of limits know nothing of processes. The rule on crashes has no test in a pair.
- Priority-inheriting futexes, and `EPOLLEXCLUSIVE`, without which each connection wakes every worker.
