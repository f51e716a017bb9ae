# Sockets pass to the next build in TCP's own terms

A deploy may replace the runtime as well as the server, so the new process can't use the old one's image. Clients must still stay connected.

## The form

We weighed three options, and built only the last.

1. Copy `Connection` objects as they are. Any change to the class, or to Debian's lwIP, would break that silently.
2. Pass only byte streams and sequence numbers, as Linux's `TCP_REPAIR` does, and cut the segments afresh. lwIP takes an ACK only against segments that it holds, so we would have had to rebuild them anyway.
3. Pass RFC 9293's variables and each segment, in [tagged records](../docs/internals/handover-format.md). Out-of-order segments pass too, since the host has SACKed them.

The records ride in the stream that `abreast restart` already used for files. A fast recovery in progress, the segment being timed and the clients' budgets are left behind: losing them costs only time.

The new runtime closes what the old server left open. The old one could not simply close its descriptors, because threads that were stopped in mid-call still hold some.

## Memory

A shared, writable mapping already holds its file's bytes in ordinary pages of the image. So the authorizer's cards could move into a memfd with no new code on a request's path, and the new runtime adopts those pages at their old address.
Unmapping copies the pages back into the file, so the authorizer exits with its cards still mapped. Without a store it uses anonymous memory as before, since Linux usually gives a memfd no huge pages.

## Time

With 40,000 connections and the authorizer, in one to three runs each on a crowded machine, ending the old server took about 25 ms. From the new guest's first resume to `READY=1` took:

| | ms |
|---|---|
| at first | 420 |
| splitting `LISTEN_FDNAMES` ourselves, and not by `sd_listen_fds_with_names` | 314 |
| serving `fcntl` without a trap, since `sd_listen_fds` calls it twice for each descriptor | 83 to 103 |

## Signals

An operator's signal rides in a batch, as a change of a limit does. If the primary dies, the operator can't know whether the signal survived. So each has an id, the image remembers the last 64, and a repeat is harmless.
A signal that the server neither handles nor blocks is not given: `systemctl reload` would otherwise kill both twins of a server that can't reload.
