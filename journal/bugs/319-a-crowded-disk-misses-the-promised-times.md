# Bug 319: a crowded disk misses the promised times

Found by: `./run audit power-compacting`, whose server changes 100 MB a second. It has never passed, nor run on a quiet host.

**How it shows.** A run of nine cuts with the seed 422790 began on a host with a load of about 100, whose own disk was full for a moment. No answer was wrong, and none was lost.
But in the first four cuts the service returned only after 16 to 19 s, protection took 28 s to over 60, and connections gave up after waiting for 60 s. Each lab disk took only 20 to 100 MB/s then, and the guest finished about ten batches a second.
Once the host had calmed, the service returned within 7 to 11 s, and was protected within 14 to 20.

At the main load, with both replicas and all clients on 16 cores, two cuts took 20 and 21 s until service, and 51 and 36 until protection. That was before [a joiner's disk went on from its checkpoint](315-saves-shrank-a-resyncs-window.md).

With the faster recovery, the whole trial ran with the seed 835192, at a host's load of 12 to 25. In 45 cuts no answer was wrong or lost, the service returned within 11.0 s, and was protected within 17.0.
It failed for two reasons. Seven seconds after one join, answers left only every 0.2 s, and some waited for 2.12 s. That was not traced, and we take it for this bug. The other was [the audit's own](../auditing-power-cuts.md#the-audit-stopped-its-own-load).

At `b5e030a4` it [failed again](../auditing-power-cuts.md#all-seven-on-a-crowded-host), at a host's load of 70 to 160.

**Cause,** in part. A compaction begins at one and a half images, and the log grows by half an image during one. So the next begins at once, and the disk takes three bytes for each that changes.
A later start would save bandwidth, but costs room, and lengthens the load after a power cut.
Within the same three images, a base could begin at one and three quarters and go twice as fast. The disk would then take 2.3 bytes for each in the mean, but five during a compaction, which is when clients wait. So that was not built.

The room is three images because the old base stays until the new one is whole. If bases had files of their own, the old one could be freed as the new one passes its pages. The same room would then hold two rounds of an image of changes each, and the disk would take two bytes for each that changes.
That needs another format, and has not been built. It would also help [the main load's p99](../a-store-overwrites-its-files.md#the-suspects-timed-apart).

**Test.** `ABusyStoreRestsBetweenCompactions` in [store_test.cc](../../src/protocol/store/store_test.cc) is expected to fail. It shows that cause, and not the times.

## Why the busiest clients wait longest

[While the guest takes turns](../a-turn-answers-all-that-waited.md), each ACK takes a second or more, and some clients have waited for 30 s. Two single runs, on a crowded host, read the clients' sockets with `ss`.

With 500 MiB/s of churn and storage, an ACK took over 3 s. In its first 7 s the busiest connection was held back by its own congestion window, of 10 to 21 small segments, with 100 KB unsent.
With no churn, and clients 1.2 s away, that window had grown to 100 segments within 8 s. But ours then stayed at 64 KiB or less for the next 16, while the busiest client had 850 KB unsent. The median wait was 3.7 s, and the longest 40, at which clients gave up.

**Cause.** [Our window](../../src/guest/tcp/receive_window.h) grew beyond 64 KiB only for a client that sends over 61 KB a second. Once an ACK takes over 1.07 s, that window itself keeps a client from doing so.
So a busier connection falls ever further behind, while the others are served.

**Fix.** No round trip or pause now drains over half of an unscaled window from that bucket, and only a pause of over 8 s empties it. So a client that fills each window gains in each round.
The first try limited only pauses. It passed its unit test, but changed nothing for the far clients, whose segments are spread over the round trip.

| single runs, on a crowded host | before | only pauses | the fix |
|---|---|---|---|
| Clients 1.2 s away: the longest wait | 40 s, and 12,178 requests unanswered | 40 s, and 13,136 | 10.4 s, and none. It had fallen to 3.8 s by the end. |
| 500 MiB/s of churn with storage, on five shared cores: the busiest client's window after 25 s | 61 KB | | 912 KB |

In the second row some requests still waited for 30 s, but the median wait was 9 to 11 s: that pair was overloaded for all. The busiest client was then held back by its own congestion window.

**Cost.** A client that sends over 32 KiB every few seconds now counts as an upload, and is lent a larger window while memory is plentiful.

**Tests.** `AClientThatFillsEachWindowGetsAWiderOneThoughItsAcksTakeSeconds` and the next, in [buffers_test.cc](../../tests/guest/buffers_test.cc).
