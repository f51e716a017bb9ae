# Running under systemd

What this says of the watchdog is replaced by [bug 11](bugs/11-the-watchdog-killed-the-last-replica.md), and of a fleet's replica by [bug 18](bugs/18-a-fleets-agent-took-the-last-replica-with-it.md).

`abreast` reads raw packets and another process's memory, so it had only ever run as root. How little does it need, and how
can systemd help without becoming a new way to lose the state?

## Privileges

The package was installed in three fresh Debian 12 roots, booted with their own systemd 252 under `systemd-nspawn`. Then
`abreast doctor` was run under the unit, with one capability taken away at a time:

| without | the doctor said |
|---|---|
| `NET_RAW` | no packet socket |
| `SETUID`, or `SETGID` | the guest can't start |
| `SYS_PTRACE` | no write tracking: the guest's userfaultfd can't be taken |
| `DAC_READ_SEARCH` | no write tracking: its page map is its own user's |
| `PERFMON` | no fault log |

The last three only make checkpoints slower, and quietly. So the unit's test asks for `tracking = "log"`, which makes
their lack an error. `KILL` is the least obvious: the signal that a child gets when its parent dies is checked like any other, and
without it the guest outlived a killed `abreast` in that test. `NET_ADMIN` is for the overlay and the length of the receive queue.

Running both as one user would do without five of the eight. But a server that was broken into could then read the link's key and give
commands. `SETUID` is close to root, so it is the read-only sandbox that really confines `abreast`. `systemd-analyze security`
gives 3.0. `LockPersonality` can't be had, since twins need address randomization off.

## The watchdog

`sd_notify` can block while systemd is busy, and 100 ms of silence is a failover. So the main loop never calls it. A thread asks
the admin socket for the status each second, and feeds the watchdog only when the loop has answered. That adds nothing to the
loop, and gives `systemctl status` its line. With a timeout of 2 s, a stopped replica was killed and rejoined.

The timeout that ships is 60 s. The other replica needs no help to take over, and a lone one that is killed takes the state with it.
For the same reason an upgrade restarts nothing, and `needrestart` is told not to: it would reach both machines at once.

A fleet's steward answers the socket from another thread, so at first its own loop could hang unnoticed, and its machine would never
offer or claim a place again. Starving the watchdog whenever it hangs would be worse. The replica dies with its steward, and what
hangs one steward, such as a shared folder of services, may hang both of a pair's. So a stuck steward starves it only on a spare, a
joiner, or a backup that is in step.

## The package

It packs the tested binaries rather than building again with Debian's flags, whose stack protector and fortified calls the
guest's runtime has never been tested with. The man page and the completions are made from the command line's own definitions.

The package's test passed on a developer's machine and failed in a fresh root, which had a compiler but not the `build-essential`
that `dpkg-buildpackage` asks for.
