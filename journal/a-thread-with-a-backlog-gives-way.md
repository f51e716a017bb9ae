# A thread with a backlog gives way

**Problem.** This is the guest's part of [bug 305](bugs/305-an-overload-of-several-cores-parts-the-pair.md). In an overload one `epoll_wait` gives a thread 256 connections, each with dozens of requests. That is up to half a second of work in one batch.
A thread that stayed in the foreground kept the batch open, and one that was moved to the background counted as a runaway and was held at a cut. Either way the primary "was stuck".

**Options.** One run each of `./run bench sale --cores 3 --threads 3 --work 32 --rate 80000 --cards 500000 --connections 4000 --seconds 10`, on 16 cores that other work shared.

| Option | Failovers | Requests never answered |
|---|---|---|
| Five reprieves of 20 ms for a thread that keeps answering, as it was | 9 | 355,566 |
| More reprieves | Not built. The batch stays open, which is the same verdict. | |
| **The thread gives way** | 0 | 0 |

**How it works.** Once a batch has lasted for 20 ms of processor time, each thread that has answered a client stops at its next read of a socket that has unread bytes. It goes on in the next batch.
That is a place at which it could have waited anyway. A thread that only computes, or that loops on a dead socket, never gets there, and is still a runaway.

**Two smaller causes,** found by reading. A thread whose epoll was always full had its time renewed at each poll, though its batch never ended. And a core that Linux had not run for 10 ms lost its reprieve, which is now counted in the core's own time.

## On too few processors

With this and the host's rule, a badly crowded lab still had five failovers in one run. Each guest got about one processor for its five processes. No answer was wrong.
The command was `./run bench sale --cores 4 --threads 4 --rate 45000 --cards 1000000 --connections 4000 --seconds 7 --workers 2 --storage none`.

Reading gave two causes. The 20 ms are processor time, of which such a guest gets little. And the host judged whether a guest has the processor by core 0 alone, which then sleeps between calls.
[Both are mended](bugs/305-an-overload-of-several-cores-parts-the-pair.md).
