# Go servers

*The last section is replaced by [execve in the runtime](execve-in-the-runtime.md): static programs now run.*

**Problem.** Every Go program was refused. There had been two reasons: calls ran on the caller's small stack, and Go finds the vDSO by itself.
Both had since been mended for other servers' sake ([stacks](a-stack-for-each-threads-calls.md), [bug 39c](bugs/39c-the-vdso-gave-the-machines-time.md)), but nobody had tried Go again.

**What it took.** Only lifting the refusal. One message was wrong: Go probes the stack by binding a loopback address, and the log then said that the server listened there. That is now said at `listen`.

| what Go does | why that works |
|---|---|
| Asks for its heap at `0xc000000000` | It takes another address if the hint is ignored. |
| Has stacks of 2 KiB with no guard | A call runs on the runtime's stack, a handler on Go's alternate one, and a patched store uses none. |
| Preempts by `SIGURG`, and panics by `SIGSEGV`, changing the registers in its handler | A frame is resumed as the handler left it. |
| Reads the vDSO | Its functions jump to ours. Where Linux has sealed it they can't, so Go is refused there. |
| Seeds threads from `RDTSC` | That is one more source of miscompares. |

**Result.** `./run audit go-all` took Debian 12's etcd 3.4 and NATS 2.9, with JetStream, through all 23 single faults at `--inject all`, with default storage, on a crowded host.
Their 4,452 and 9,356 writes were numbered with no gap or repeat, no connection was reset, and no wait was over 2 s. A second run, at `8ceedac4`, held too, with a longest wait of 1.26 s. Both are built with Go 1.19. No later Go was tried, and no speed was measured.

A small HTTP server of our own also recovered from a nil pointer, preempted a goroutine that never yields, and made 200 MB of garbage, through two failovers, on one core and on two, with `--verify`. Three things showed:

- It seemed to hang in `runtime.GC()` beside that goroutine. It does so on Linux too, with one processor: it yields after each span that it sweeps.
- That one burst of garbage took the heap to 197 MB, where about 20 MB were live. A guess, not checked: time stands still while a thread computes, so Go's monitor preempts late.
- On two cores of a crowded host there was one change of epoch that no fault explains, near the goroutine's 200 ms of spinning. Clients saw nothing wrong. It was not traced.

## Without libc

A program that is built with `CGO_ENABLED=0` stays refused, whether it is static or a PIE, and the message gives the flags that cure it. By reading, it would need two things. Neither was built.

- **A loader.** The host could run a copy with one more segment, which names the loader and holds an empty dynamic table. It already runs patched copies of programs.
- **A runtime that uses no thread-local storage.** Without libc, Go points FS into its own structure for each thread, and checks that it has. The runtime calls `snprintf` in 16 places, and that reads and writes around FS.
  It would corrupt Go's scheduler in silence. To switch FS at each entry would cost every server. So those calls must go first.
