# A mount is a TCP client

## The problem

[A volume](one-owner-for-each-path.md) lives in the image, so no other program could see it. An operator could not block a card in the server's SQLite file, deliver a job, or take a settlement file out.
The only way out was `guest.logs`, and that gave a wrong file (bug 159): with no fault the backup's had 98 lines that differed from what clients were told, and after two failovers each machine's lacked 15%.

Another program's calls have to be input that both twins take at the same place, and their results output that can't be taken back. Each has to be applied once, though the primary may die at any moment.

## The options

Only the last was built. The others were ruled out by reading the code, so they have no numbers.

| | what it would take | |
|---|---|---|
| New records and messages for calls and results | A second comparator, a second thing to hold at a checkpoint and to hand to a joiner, a cache of replies in the image to recognise repeats, and all of that in the simulator. Each later rule about releasing would have to be written twice. | no |
| The kernel's TCP to the service's address | A machine doesn't hear the frames that it sends to itself. Clients could reach the port, so the runtime would need TLS, and the link's key would be in the image. | no |
| The kernel's TCP through a TUN device and a tunnel | A namespace and routes for each mount. After a failover it would wait 200 ms and more for its own timer, though the mount knows at once that there is a new primary. | no |
| A small TCP of our own through a tunnel | 170 lines, since the tunnel loses nothing but at a change of roles. The protocol gains one way in and one way out. | **yes** |

Numbering, comparing, holding, checkpoints, storage and applying each call once are then what clients' connections already have. Authentication is the link's: the tunnel is one more channel on its port.
The mount's address is in 127.128.0.0/9, which `Ingress` has always dropped as a martian. So "no client reaches the file server" needed no new filter.

## What was not obvious

**A mount's connection is no evidence about clients.** `DeliveryProbe` is content once any client hears the backup. A mount hears it by the tunnel, and would have hidden a backup whose frames reach nobody. So mounts are left out of the probes.

**A sign of life can't be data.** While output is held, the mount's window doesn't move, and a heartbeat behind a large write would not arrive. A bare ACK would pass, but three of those make the guest send again.
So it is a segment for a second port, which the runtime counts and never gives to TCP. The file server counts ticks and not time, so a jump of the clock after an outage revokes nothing.
Six ticks of 100 ms, after a takeover of 120 to 200 ms, stay within the second that is promised.

**A revocation keeps the connection.** At first it was to end it. The next `cat` on that machine would then have failed too, though it had no stale handle.

**The kernel's numbers don't hold nodes.** FUSE expects a node to last until the kernel forgets it, which may be never, and the room of a removed file would not have come back. So a number is weak, and gives `ESTALE`.
But the kernel retries that only once, and a server that replaces a file in a loop can win twice between the lookup and the open. So a lookup keeps its node for a second.

**A create that finds the file there gives `ESTALE`.** The kernel checks no permission on a file that it believes it has just made. Opening the existing one would have given any user another's file.

**It is a process and a unit of its own.** `abreast.service` has a mount namespace, so nobody would see its mounts, and it would need `CAP_SYS_ADMIN` beside the code that reads clients' packets.
Apart, open files also outlast a restart of the machine's replica. libfuse's own mounting was not used, since it looks at the path first and so can't mount over a dead mount, and to unmount that first would show the stale disk.

## What the tests found

- In a fleet the mount asked its own machine's replica for the primary, and believed one that served another service. The tunnel's greeting now names the service.
- The seeded test against Linux found `rename` giving `ESTALE` for a folder that another machine had moved. Linux lets a folder have one place, and can't move its entry while a rename holds the lock.
  So [a folder has a number for each parent](../src/protocol/mount/folder_numbers.h). It also found that `fallocate` set no time, on either side.
- In the server's own calls it found three more: `unlink`, `rmdir` and `rename` gave their errors in another order than Linux, a read of no bytes from a folder succeeded, and any file could be linked.
- The settlement test ran `cp` on a machine that was still booting, and got the disk's folder. A real machine's jobs could too, so the unit now mounts before `basic.target`, and `lab on` waits for the mount.
- Two differences are FUSE's, and the seeded test steps round them. The kernel guesses the position after an append, and tells of a last `close` only after that has returned.

## Speed

No work on speed has been done. These are three runs of `./run bench volume`, on 32 cores of an AMD EPYC with about 1 s stolen in each. The mount was the backup's, beside the main load, with no storage. No answer was wrong, and no epoch changed.

| step | seconds | the main load's p99 meanwhile, in ms |
|---|---|---|
| nothing | | 0.36, 0.50, 0.56 |
| writing 1 GiB | 27.3, 19.5, 20.8 | 10.7, 4.5, 4.5 |
| reading it | 8.6, 9.5, 9.6 | 1.8, 2.0, 1.9 |
| making 100,000 names | 191, 198, 199 | 0.54, 0.51, 0.52 |
| listing them | 0.22, 0.16, 0.13 | 1.2, 1.0, and too short to tell |
| `stat` of each | 136, 132, 138 | 0.49, 0.45, 0.52 |

A path of two parts takes five or six round trips, since the kernel asks for each folder's status before it looks a name up. Checking permissions in the file server would halve that.

`volume-stored` ran once, at 1,000 requests a second, and `volume-server` twice. Both had storage, on a machine with a load average of 50 to 100, so these figures show only the order of things.
Through a mount each round trip then waits for the disks, and a write moves one window of 64 KiB in each: 16 MiB took 2.2 s to write and 1.5 s to read, and a name 30 ms to make.
The server itself wrote 1 GiB in 10.6 and 9.1 s, and read it in 0.16 and 0.13 s. It made 100,000 names in 1.6 and 0.9 s, listed them in 0.29 and 0.21 s, and looked at each in 0.59 and 0.50 s.
**The epoch changed in both runs.** In the second, the primary went alone because "each checkpoint stops the guest for too long". So such a burst of the server's own can cost the backup, where it should only be slowed. That is open.
