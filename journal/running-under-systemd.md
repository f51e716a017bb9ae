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

## The rules in 0.3.0

That sends SIGTERM, and `abreast run` ends only once the service can do without it. In a fleet the agent passes it on.

| the machine is | then |
|---|---|
| a spare, or in `solo` mode | It ends at once. |
| the backup | It has the primary drop it, and then ends. That needs etcd. Clients wait while a warm spare joins, and with `when_alone = "pause"` until any backup has. With that setting and no storage, it also stays while any spare is joining, and waits 1.5 s for one to begin. |
| the primary of a protected pair | It switches over, and then leaves as a backup does. If there was a warm spare, it first warms that again, for at most 20 s, unless the network is full. |
| a lone primary | **It serves on,** says why in its log and status, and switches over when a backup has joined. No other machine has its state. |

Either replica of a pair first waits for a new sign that the other can serve, which takes about 0.1 s, and at most 1.5 s or twice `timing.guest_timeout_ms`. If the other is found sick meanwhile, the replica that was to leave stays.

SIGINT, and so Ctrl-C, means the same as SIGTERM. Every other signal that can be
caught, such as a log rotation's SIGHUP, is logged and ignored, by `abreast` and by its guest.

A replica that is not root, and has `NoNewPrivileges`, confines itself before it reads a frame. It leaves `CAP_SYS_ADMIN` and `CAP_PERFMON` to a child, `abreast-faults`. It can then become no user but the guest's, and trace no process but its own guests.
That last limit needs Landlock, and the log says if the kernel lacks it. The replica can still read any file, signal any process and change the machine's network.

The service counts as started once its guest runs, which is before it is protected. If etcd is silent or refuses it, it keeps trying, and its log and its status say why. systemd restarts it whenever it ends, except after `abreast stop`.
The unit has no watchdog, so no pause is too long. A replica whose main loop has been stuck for a minute ends by itself, but only if it is a spare, or the record shows that the
service has gone on without it. In a fleet an agent that has been stuck for 70 s is restarted too, but not on a
primary, nor on a backup that doubts its primary, since the replica would leave with it. There `systemctl status` says that it is stuck:
switch over if the pair is protected.
