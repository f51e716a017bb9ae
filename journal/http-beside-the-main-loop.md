# HTTP beside the main loop

**The problem.** Metrics and the page are served by the process that holds the service's only state, and whose heartbeats
must not be 100 ms late. Once Prometheus scrapes it, that port is open to a network. What can a bad client do to it?

**Tried: cpp-httplib's own listener** (Debian's 0.11.4, as it comes), against ours. Measured once each, on a busy machine:

| | the library's listener | ours |
|---|---|---|
| `/livez`, behind 100 connections that say nothing | 12.0 s | 0.1 s |
| One header line of 100 MiB | the process grew by 96 MiB | cut off; no growth |
| wrk on `/metrics`, 32 connections | not tried | 738 requests/s, on 15% of a core |

It gives each connection a thread from a pool, and reads a line until it ends. So anyone could make a healthy replica
look dead, or have it killed for want of memory.

**Chosen.** The admin socket already had a loop that bounds its clients, their bytes and their time. HTTP now shares it, and the
library is handed only the request line, to parse, route and answer. The loop rests four times as long as it works.
The price: no keep-alive, ranges or compression, and a flood slows honest scrapes. A process of its own would isolate more,
but is one more thing to start, watch and upgrade. It was not tried.

**No request reaches the main loop.** A sampler asks it four times a second, and writing that answer takes 27 µs. Asking
on demand would be fresher, but the charts need a steady past anyway. A main loop that stops answering shows as a stale
sample. Then `/metrics` leaves out all but `abreast_live 0`, since an old `protected 1` is worse than none.

**Timing every response, not a sample.** The loop already reads the clock once a turn, and buckets that double need no
search, so adding to a histogram takes 2.6 ns. prometheus-cpp only writes the text. Timing one response at a time would have
missed the very stalls that matter, since none is begun while one is stuck. Output that waits behind a checkpoint's cut carries its
time with it, for the same reason. The whole cost at the main load was not measured apart.

**Showing that clients noticed nothing.** The count of inherited connections alone can't show a loss, as a lost one isn't there to be
counted. Its client's next packet would draw a reset, though. So the page gives all resets sent in the first 5 s, and how many
inherited connections have since sent new data. What the server can't see is a client waiting for its own retransmission: in one
run the gap was 135 ms and the longest wait 213 ms. So that figure is called the time without a primary, not the stall.

## The rules in 0.3.0

The checks give 503 otherwise, with the reason. All are up to 0.25 s old: a thread asks the main loop four times a second,
and clients get its latest answer. So no client, however slow or hostile, can delay the loop. Clients share 128 connections,
5 s for each request, and about a fifth of one core for answers. In a flood the address that has called least goes first, and turning the others away may take up to a core.
