# `abreast limits --reload` lifted the server's own limit on descriptors

**How it showed.** memcached sets `RLIMIT_NOFILE` to its number of connections, and sizes a table by that. An operator raised another limit by
`--reload`. The limit on descriptors rose too, and with the next clients memcached crashed on both machines.

**The cause.** The command compared the file with the limit in force, which was the server's own, and giving a limit overwrote both the soft and the
hard one.

**The fix.** The guest keeps what the operator gave and what the server lowered apart, and the lower holds. The command compares with what was given,
and says when the server has a limit of its own. A server that only reads the limit, and sizes a table by it, is still exposed to an operator who
raises `max_descriptors` itself.

**The cost.** The status has a new field, `given`, for each limit.

**The test.** `Files.TheOperatorDoesNotRaiseALimitOnDescriptorsThatTheServerHasLowered`.

Found by: a tester of this round.
