# A process object

**Problem.** A guest is one process, so the runtime kept a process's state in globals, among about 200 others. `fork` needs to know which of them to copy, and which all processes share.
A trial of `fork` showed what guessing costs: it left the working folder, the record locks and the list of mappings shared.

This step changes no behaviour. It moves what Linux keeps for each process into two objects, so that whatever is still a global is the whole guest's.

| owner | has |
|---|---|
| [`Process`](../src/guest/core/process.h) | its ID and session; its threads; signal actions, pending signals and alarms; the table of descriptors; the working folder and the mask of modes; `setrlimit`'s limits; what `prctl` remembers; its program's path |
| [`AddressSpace`](../src/guest/core/address_space.h) | free addresses, the break, the kinds of mapping, protections, mappings of files and their own pages |
| globals | the clock, entropy, the heap and what it has borrowed, TCP and UDP, the tree of files and open files, the file server, the queues of turns, waits, the guards' counts, the operator's limits, refusals, the hand-over |
| `Machine` | what is not in the image, as before |

The address space is apart because a child of `vfork` borrows its parent's, and `exec` replaces it alone. The user and its groups stay global, since `setuid` is refused.

## Options

| option | verdict |
|---|---|
| Each file keeps an array of its state, by slot | The trial did that. Nothing lists what a process has, so nothing shows what a fork has missed. |
| One header that holds every part by value | `core/` needs the process, for limits and protections, and may not include `signals/` or `filesystem/`. |
| **Plain values in `core/`, and pointers to the later folders' parts** | Chosen. Each such part stays private to its file, and takes a page of the runtime's own addresses. |

The parts are made at the start, and not at their first use, because a fault's handler on any core may look a mapping up. Only alarms are made late.
Both objects are `Immortal`: with a default value that is not zero, a plain global would put the list of protections, about 1 MB, into the library's file.

No header that the host shares has changed. So the runtime's interface is the same, and a stored state brings its own runtime anyway.

## What still assumed one process

[Processes in slots](processes-in-slots.md) has since dealt with these.

- `this_process()` and `this_address_space()` give the first. They must follow the running thread, which needs a pointer to its process.
- These act outside their process's turn, and so must remember whose they are: an `Alarm` that fires, a `signalfd`, a `MutexWait`, and a file's mappings when the file changes.
- `~Epoll` and `replace_file` search one table of descriptors, and leases are by descriptor.
- A futex's key is an address. The process's record locks have the owner null. `aliases` owns pages by address.
- The gauges of descriptors, timers, addresses and protected ranges count for the guest, but are compared with a process's limit.
- `find_thread` searches the whole guest, as Linux does. `tgkill` and `timer_create` must then check the process.
- `core/image.cc` and `disk_number.cc` list the first program's static mappings and libraries.
