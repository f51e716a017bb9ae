# Bug 45: an interface that was made anew was never used again

Found by: outside testing.

**How it showed.** Restarting the network deletes a VLAN or a bond and makes it again. After that had been done on each machine in turn, nobody was served.
And `abreast overlay`, run by mistake on a replica's machine, deleted the overlay that the replica was using.

**Cause.** Packet sockets are bound to an interface's index, and were bound once. An overlay was replaced whenever its settings differed, whoever was using it.

**Fix.** [`InterfaceWatch`](../../src/io/packet/interface_watch.h) hears the kernel's news of links. When the name has another index, the port's sockets are bound to that,
with their ring and their queues as they are. A deleted overlay is made again. An overlay on which any process has a packet port is never replaced, and the command says so.
That also keeps one agent of a fleet from deleting the overlay of another's replica, which was part of bug 18.

**Cost.** One more thread, which sleeps. The guest keeps the MTU that it started with, so an interface that comes back with a smaller one is named in the log.

**Tests.** `Interfaces` in [test_upkeep.py](../../tests/system/test_upkeep.py).
