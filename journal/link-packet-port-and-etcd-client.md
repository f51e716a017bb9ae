# The link, the packet port and the etcd client

The main loop must never block, so each of these either does bounded work in a call or runs on a thread of its own.
Figures are from one to three runs of a throwaway program on a 32-core VM that was busy with builds (load 8 to 14).

## TLS between queues in memory

On a socket OpenSSL makes a system call for each record, and two to read one. Here it works between two byte queues,
and `TlsStream` moves up to 256 KiB a call. OpenSSL on the socket, and kernel TLS, were not measured.

| over loopback | |
|---|---|
| 200-byte message, round trip, p50 | 11 to 19 µs (plain TCP: 7 to 16) |
| `receive()` with nothing there | 0.2 µs |
| bulk, first version | 0.5 to 0.8 GB/s |
| bulk, now | 1.0 to 1.55 GB/s (AES-128-GCM alone: 4.6) |

The wrong guess was that `std::ranges::copy` of bytes is a `memmove`. Under GCC 12 it was a loop over single bytes.

OpenSSL 3.0 never changes keys by itself, and a busy link would pass AES-GCM's limit of records, so we change them
every 65,536 records. The least retransmission timeout is set to 8 ms, because the usual 200 ms would turn one lost
packet into a failover. The kernel accepts the setting; its effect under loss has not been measured.

## Sender threads pay only while they spin

One 200-byte frame at a time over a veth, with no TCP receiver behind it, p50 in µs:

| | cost to the caller | until it arrives |
|---|---|---|
| inline | 1.6 to 2.8 | 1.9 to 3.1 |
| two threads that sleep at once | 11 to 16 | 43 to 45 |
| two threads that spin 200 µs | 0.2 to 0.5 | 2.7 to 3.7 |

Waking a thread in a VM costs more than the send that it saves. A machine with no cores to spin on should send inline.

## libcurl sends a request twice unless stopped

When a kept-alive connection dies before any answer, libcurl sends the request again on a new one. A swap that had
been applied would then come back refused. A callback that runs before each sending aborts the second, so the outcome
is reported as unknown. `etcd_test.cc` cuts a connection at that moment, in front of a real etcd.

All requests share one thread and libcurl's multi interface, not a pool of blocking clients: none waits for another,
they share connections and the token, and shutting down waits for nothing. A write to one local member took 1.8 ms.
