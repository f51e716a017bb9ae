# One object holds TCP, and four files know lwIP

*lwIP has since given way to [a TCP of our own](a-tcp-of-our-own.md).*

**Problem.** Two things that are to come need to know just what TCP's state is: a stack for each core, and sockets that pass to a new runtime at a deploy.
That state was some twenty static variables in eight files, and nearly every file of the folder read and wrote lwIP's control block.

**Decision.** [`Stack`](../src/guest/tcp/stack.h) holds the table, the ports, the timers, the budgets and the dials' counts. Code reaches it by the socket's `stack()`, which today gives the only one.
[`ControlBlock`](../src/guest/tcp/control_block.h) gives a connection's numbers and windows in TCP's own terms, and `lwip.h` lists all that is asked of lwIP. The build shows lwIP's headers to four files and no others.

| not chosen | why |
|---|---|
| A pointer to its stack in each connection | Seven connections only just fit a page. With several stacks, a few spare bits can hold a number. |
| An interface with virtual calls | A packet reads the block some thirty times. The block is opaque bytes, and link-time optimization inlines its readers. |
| lwIP's block as a private member | Every file would still include lwIP, and nothing would keep the next change from using it. |

**Checked.** 86 tests of the guest's TCP were run against the runtime before and after, with injection off. All 1,814,516 records that the guests wrote were the same, by a hash of each.

**Left.** lwIP's own variables are the process's, so only one connection can be in focus at a time. Stacks that run at once need a copy of lwIP each, or another implementation of those two headers.
Nothing exports a connection yet: that needs readers for the segments in flight, and a way to make a block from numbers.
