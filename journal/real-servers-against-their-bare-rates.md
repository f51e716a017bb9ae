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
