# A process as an image

**The problem.** A backup's memory is replaced while its process lives. Anything that it holds in a register, a signal frame
or the kernel at that moment would then belong to the wrong twin. These choices were made by reasoning, and checked by
`CarryOnAfterBeingOverwrittenAgainAndAgain`. No alternative was measured.

- **Parking pushes the registers on the server's stack,** which is in the image, and waits on a stack of the machine's. So a
  guest overwritten in its very first park wakes inside its twin's `epoll_wait`, with no special case.
- **A trapped call is served after its signal handler has returned.** The handler only redirects the instruction pointer.
- **Clocks are redirected by rewriting pointers to the vDSO** as the image is made. Interposing `clock_gettime` would miss
  libc's inner uses, such as `timespec_get`, and the kernel may refuse to let the vDSO itself be patched.
- **Freed memory is zeroed when it is next mapped,** by stores, and only where the memfd has pages. `SEEK_DATA` finds them:
  `mincore` would take a page in swap for a hole.
- **A server that never blocks** spends a budget of polls and clock readings, and its batch ends when that is gone. A limit in
  real time would end it at a different call in each twin.
- **An unsupported call fails, and doesn't kill.** libc tries kernel sockets inside `getaddrinfo` and `getpwnam`, and manages
  without. Debian's Python 3.11, running a `selectors` server that called both, kept its connection through a failover.
- **ChaCha20 and SipHash are libsodium's.** The runtime starts before libc and may not use the server's `malloc`, which rules
  out OpenSSL.
