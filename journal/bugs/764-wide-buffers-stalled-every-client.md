# Bug 764: downloads with wide buffers stalled every client

Fixed. Found by: a tester.

**How it showed.** With `SO_SNDBUF` of 4 MiB and thirty downloads, 100 ms away, an echo of one byte waited up to 2.7 s with no fault, and 2.9 to 7.3 s around a takeover.

**Cause.** Only buffers that grow by themselves were held to the long paths' sixteenth of the pool. One that the server had set could have 4 MiB in flight regardless. So 120 MiB waited in the pair's queues, and a takeover sent them all again.

**Fix.** What is in flight has [a budget](../../src/guest/tcp/flight_budget.h) of that same sixteenth. A download's share is its share of all that the server has written and clients have not acknowledged.
To count bytes in flight, and serve whoever comes first, would let each twin favour other connections, and only what both have sent can leave. The echo now waits 0.4 s, and 0.6 to 0.7 s around the takeover, in two runs.

**Cost.** Buffers of clients that don't read lower the others' shares, though never below 256 KiB.

**Test.** `Downloads.ShareWhatMayBeInFlightHoweverWideTheirBuffers` in [bulk_test.cc](../../tests/guest/bulk_test.cc).
