# Bug 743: the process that parses strangers' frames could become root

Found by: outside testing, by reading.

**How it would show.** A flaw in that parser would give a stranger `CAP_SYS_ADMIN`, which the unit has [for Debian's kernel](169-debians-kernel-refused-the-fault-log.md).

`CAP_SYS_PTRACE` and `CAP_SETUID` lead to root as well, so to give up only the first would withhold nothing.

| option | |
|---|---|
| A helper starts the guests, follows their loaders, opens their logs and page maps, and reads their memory. | The replica would need none of the three. But the helper would take programs, paths and descriptors from the replica, and would have to distrust them all. |
| Only the thread that parses frames gives them up. | Threads share their memory. |
| **A helper opens the fault log, and the kernel narrows the other two.** | Chosen. The helper is told only a process's number and one bit. |

**Fix.** [`confine_replica`](../../src/daemon/loop/confinement.h) forks that helper, and gives up `CAP_SYS_ADMIN` and `CAP_PERFMON`. A seccomp filter lets the replica become only the guest's user and group.
It then enters a domain of Landlock's that forbids no file, since a process in any domain can trace none outside it, and so not the helper either.

A replica that runs as root is left as it is. A confined one can still read any file, signal any process and change the network. A fleet's agent, which reads no frames, keeps the unit's capabilities for its replicas.

**Cost.** One more process, which sleeps. If somebody kills it, later guests are tracked by scanning until the replica is restarted.

**Tests.** [confinement_test.cc](../../src/daemon/loop/confinement_test.cc), and `Unit` in [test_package.py](../../tests/system/test_package.py), which runs a pair with the unit's capabilities. They replace a test that read the unit's text. systemd itself was not at hand.
