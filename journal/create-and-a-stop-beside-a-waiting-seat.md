# A seat that only waits may hold the state

Outside testing found two ways in which a machine with no guest was taken to have nothing.

**A keeper that was asked to stop ended as the primary died.** It stayed only for as long as it heard a living primary, so that a service which is down could be switched off. Without storage its tail then went with it,
just when the loser needed it. Now a seat stays while its memory has the last cleared commit and no pair holds that. With storage it stays while the record names it as the keeper and it hears any other seat, since that one needs its vote.
`LeavingKeeperTest` shows both ends of the wait.

**Plain `abreast create` started empty beside two machines that had the state.** The power had failed, and etcd and this machine's disk were empty, so the command knew nobody to ask.

| option | |
|---|---|
| Ask `service.keeper` | Done. It also finds a keeper that has the state only in its memory. But no file names a spare. |
| A machine that knows a stored service's record, and finds etcd without it, posts a notice there | Done. `create` already waited a second for such signs, and already read notices. |
| The waiting machines refuse a history that doesn't name theirs as ended | Not built. `--discard-state` on such a machine can't name it either, so the record would need a new field, and the seats a way out. |

What is left is rule 18's: machines that are silent, or can't reach etcd and are not the keeper, are not found. The tests are in [test_disks_without_record.py](../tests/system/test_disks_without_record.py).
