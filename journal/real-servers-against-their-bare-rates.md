# Real servers against their bare rates

**Problem.** memcached, Redis, nginx with TLS and the Java example should each keep 85% of their bare rate, with enough connections to fill the bare server.

**Figures.** These are single runs of 2 s at `b5e030a4`, on 32 calm EPYC cores, with `--storage none`. memcached and Java had `--cores 4`. A cell has requests a second, and p99 in ms.

| | bare | `solo` | protected | of the bare rate | miscompares a second |
|---|---|---|---|---|---|
| Redis | 66,000 (0.9) | 67,100 (0.7) | 64,900 (0.6) | 98% | 0 |
| memcached | 67,600 (1.6) | 97,300 (1.0) | 77,400 (2.2) | 114% | 269 |
| Java | 33,400 (3.0) | 85,200 (1.8) | 36,600 (13.8) | 110% | 257 |

**These don't show that the bar is met.** Each load was one thread with 50 connections, and nothing showed that it filled the bare server. Redis's three equal rates suggest that the client was the limit.
A bare server also runs the lab's network on its own cores, where `abreast` has senders for that.

So the benchmarks now take `--workers N`, for N times the clients. That has run only on a crowded machine, and has no figures here.

**Java is the worst,** at 43% of its `solo` rate. Its threads race for one counter, so the pair checkpoints all the time. No local fix was found or tried.

**nginx has no figure, because its benchmark was broken.** The bare server left its pid file in the folder that the next lab used, and since volumes came a guest may not replace a machine's file. Each mode now gets a fresh folder.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Redis's own tests

These results are from commit 994e4c0. The suite of release 7.0.15 was run, a unit at a time, against a protected pair at `--inject all`, and against the bare server:

```
./runtest --host 198.18.0.10 --port 6379 --durable --tags -needs:repl --single UNIT \
    --skiptest "SRANDMEMBER with a dict containing long chain"
```

The server had the three `enable-*` settings on. For the units `expire`, `type/stream` and `type/stream-cgroups` the protected server also
started with `appendonly yes`, since those units would turn it on later, and can't recover when that fails. The pair was protected after every unit.

| | passed | failed |
|---|---|---|
| bare | 1,985 | 1 |
| protected | 1,973 | 13 |

Left out of both are what the suite skips for an external server, the tests tagged as needing a replica, which would all need a
fork, and the one named above, which needs the server's process number.

| failures | units | because |
|---|---|---|
| 1 | `other` | `BGSAVE` needs a fork. |
| 7 | `other`, `type/stream`, `type/stream-cgroups` | Rewriting the append-only file needs a fork. |
| 4 | `type/list`, `expire` | These tests check what a replica is sent, and serving one needs a fork. |
| 1 | `introspection` | "CONFIG SET rollback on apply error" expects the server on its own machine, and fails on the bare server too. |
