# Driving lwIP so that twins agree and few pages change

*lwIP has since given way to [a TCP of our own](a-tcp-of-our-own.md), which keeps these choices.*

**The problem.** Twins cut different segments and fire timers at different moments, yet their servers must see the same
results in the same batch. And each page that a request writes is a page to fault, scan and diff at the next checkpoint.

**What was chosen,** from reading lwIP 2.1.3's source. The alternatives were not built, so there are no figures for them.

- *Buffers are ours.* `tcp_write` accepts data by counting segments and frees room a whole segment at a time, so `send`
  would accept different amounts in each twin. The server writes into a byte queue limited by written minus acknowledged
  bytes. lwIP is given a segment only when it can send it, cut to fit the window and allocated at that size.
- *Timers are ours.* `tcp_slowtmr` must be called for every tick, and writes to the pcb each time. It also gives up after 12
  tries and expires out-of-order data. We keep deadlines and call lwIP's retransmission functions. The wheel holds
  reminders that are never cancelled, so a timer that turns out not to be needed writes nothing to its connection.
- *Giving up is agreed.* It has a wheel of its own with no injected phase, and counts checks rather than time. So twins drop
  a connection in the same batch, and a jump of the clock counts once.
- *One object a connection* holds the pcb, the socket and the epoll registration, seven to a page.
- *The runtime's heap grows by an agreed estimate,* not by its real use. It shares the window with the server's mappings,
  which would otherwise get different addresses in each twin. A region of its own would have had to be sized for the worst
  case, and scanned at every checkpoint.

**Measured** with `build/tests/guest_cost`: the authorizer answering echoes on 40,000 connections chosen uniformly, 60
requests a batch, each with its ACK, at `inject = "stack"`, with no write tracking. The guest slept between batches.

| | |
|---|---|
| guest's processor time a request, the server's included | 2.4 µs in one run; 3.4 to 3.7 µs in three, with all 32 cores busy |
| pages changed a request, over 900 requests | 1.01, the server's included |
| pages changed in an idle second of 100 ticks | 3 or 4 |
| resident | 89 to 91 MiB |

Pages were counted by comparing contents, so one that was written and ended as it began is missed.

**A fifth fault in lwIP.** It doesn't trim the first out-of-order segment to its window, and later aborts on the assertion
`ooseq tcplen > rcv_wnd`. Any client could have killed both twins. Segments are now trimmed before lwIP sees them. With the
trimming removed, `NonsenseInsideTheWindowLeavesTheGuestSound` hits that assertion.

**Guessed wrongly.** The first test for the misordered `unsent` queue passed with the fix removed: it reopened the window
so wide that the misplaced segment got out anyway. It now reopens only a little.
