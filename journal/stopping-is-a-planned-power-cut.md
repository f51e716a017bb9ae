# Stopping is a planned power cut

A service could not be switched off for a night. With storage it can, but ending its machines one by one is slow and untidy: SIGTERM makes a primary switch over, and a lone one waits for a backup.
SIGKILL is safe, but the first death is a failure. The survivor takes over, raises an alert, and strikes the other's disk, so the service is left on one.

| option | why not |
|---|---|
| A last checkpoint, and a state "stopped" in the record | It adds a state to the protocol, and a second way to come back that is seldom run. And it saves nothing: all that clients know is on the disks already. |
| A message over the link | It misses a spare that is not being fed, and a machine whose link is cut. |
| **An order in etcd, outside the protocol** | Chosen. Each machine with storage reads one more key every 0.4 s. |

A machine that has read the order sends etcd no more changes of the record (at first no writes at all, which became [bug 997](bugs/997-a-stopped-service-waits-for-its-spare.md)), and exits 1.2 s later. By then the others have read it too, so none can take over. The next start is the one that follows a power cut.
If the order reaches only some machines, the rest see those die, which is safe. The command then names the machines that did not confirm.

Nobody removes the order. A process ignores the one that it finds when it starts, and any order for an earlier epoch than its own.
