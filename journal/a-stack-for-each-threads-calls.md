# A stack for each thread's calls

**Problem.** The runtime worked on whatever stack the server was on. A trapped call or a preemption put about 3 KiB of
registers there, and then the runtime's own frames. On Linux neither takes any, so coroutine libraries give out stacks of a few
KiB with no guard page. A goroutine's neighbour was overwritten unnoticed, and refusing Go did nothing for the other libraries.

**Options.**

1. *Refuse more programs.* A small stack can't be recognized from outside.
2. *One stack for the whole runtime.* A thread that waits is suspended inside its call, so each needs its own.
3. *One for each thread,* as a kernel has. Chosen: 64 KiB of the image, of which only what is used exists.

**The hard part** is a signal's handler, which may call the runtime again, or jump away and never return. So nothing may be left
on that stack while the server's code runs. A call is therefore finished first, or wound back to be made again, as in Linux. Then
its frame is copied to the handler's stack and entered afresh. The separate stack for paths is no longer needed.

**Cost.** `guest_cost`, in ten alternating runs each on a busy machine, gave 1.77 to 2.84 µs a request before and 1.66 to 2.92
after: no difference that could be seen. Pages changed for each request went from 1.019 to 1.021.

**The test** paints a coroutine's stack, and makes short cuts, trapped calls and a preemption on it. It must use under 1 KiB, on Linux
too, and failed before.
