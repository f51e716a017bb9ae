# A batch is parsed once, and its lookups are made together

**The problem.** The primary's main loop takes about 4 µs a request when it is saturated, against a floor of about 1. A profile at 100,000 requests/s on 40,000 connections put `parse_packet` and its options first among
the usual path's own functions, at 0.42 µs a request. Each packet was parsed four times on the primary. Next came the lookups of the rewriter and of the header compressor, each of which misses the cache.

**Method.** A throwaway driver gave batches of 32 packets, from 100,000 connections chosen evenly, to each stage alone. The figures are the thread's processor time in ns a packet, from three runs of each build in turn,
on a machine that other work crowded. A request takes 1.7 packets. Each row adds one change to the row above. The gain in a whole pair was not timed.

| | parse | `Guest::feed` | `InputEncoder` |
|---|---|---|---|
| before | 53, 66, 70 | 260, 290, 334 | 380, 401, 562 |
| `parse_packet` fills its result in place, and knows the usual layout of options | 39, 42, 46 | 213, 221, 221 | 359, 385, 388 |
| `Guest` parses once, and looks all offsets up in one loop | 43, 44, 46 | 153, 161, 179 | 314, 396, 427 |
| The encoder prefetches a batch's contexts | 41, 43, 44 | 152, 163, 164 | 264, 268, 295 |

Together that is about 0.45 µs a request on the primary, and 0.2 on the backup.

**Left.** The encoder still parses what `Batcher` has parsed. The decoder takes 160 to 230 ns a packet, and doesn't prefetch. Each answer makes three more lookups, in the rewriter, the comparator and the encoder of reports, which one record for each connection would make one.
Half of the loop's time is in the kernel, for the link.
