# The baseline

Commit `4f49704` is the first version that did the whole job. All later work is measured against it.

`./run bench main --seconds 15`: 40,000 connections, 60,000 requests/s, 16,777,216 cards, 0.1% of answers
truly different, `--inject stack`, TLS on the link. Every answer was right. Three runs on an otherwise idle
virtual machine with 32 AMD EPYC cores:

| p50 | p99 | p99.9 | longest stall | checkpoints a second | first copy |
|---|---|---|---|---|---|
| 12.5 ms | 46.7 ms | 84.9 ms | 179 ms | 16 | 28.4 s |
| 10.1 ms | 40.4 ms | 63.4 ms | 151 ms | 18 | 6.2 s |
| 11.3 ms | 47.7 ms | 75.5 ms | 182 ms | 16 | 6.1 s |

On a busy Xeon it gave p50 36 ms and p99 91 ms.

It finds dirty pages by scanning the guest's page tables from `abreast`, at each cut and every 50 ms between.
The guest is on a CPU all the while, so it is interrupted for every 2 MiB that it has written to.
