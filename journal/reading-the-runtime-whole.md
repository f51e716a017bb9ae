# Reading the runtime whole

The runtime passed all its tests when someone who hadn't written it read every line. That found three faults, each of
which got a test that failed first. No fault test met them. Both twins would have the last two alike, so comparing
can't find those.

| fault | how it showed | cure |
|---|---|---|
| The guest's output goes to the host's standard error. When the reader of that pipe went away, the next line killed the guest by `SIGPIPE`, though the server ignored that signal: its handlers are only recorded. | `killed by signal 13` | The real signal is caught, and does nothing. |
| `writev` to a file that reached `files_mib` skipped the piece that didn't fit, and wrote the next. | `a`, 2 MB of `b`, `c` left `ac`, and returned 2 | A piece that fails is not used up. |
| `mremap` checked that the next pages were free, and then allocated 48 bytes to take them. If the runtime's heap had to grow just then, it took the same pages. | A crash, in a program that leaves 300,000 holes in its memory | Those bytes are allocated beforehand. |

**One cycle was hidden.** Each folder included only those above it, but only because the scheduler's source lay outside its
header's folder, from where it called TCP. Now `start.cc` hands it six function pointers. Five alternate runs of `guest_cost` on a busy
machine gave 2.9 to 3.3 µs a request before all this, and 1.8 to 2.7 after: too noisy to show a gain, but no loss.

**Two things stay apart** that look alike. The runtime's queue of bytes may not use `malloc`, and must hold nothing when it is empty.
Its parser of segments checks nothing, since the host has, and keeps the header in lwIP's form.
