# Bug 997: a stopped service waits for its spare

[A cold start](../a-cold-start-without-the-third-seat.md) now needs no third seat. What follows is of the design before them.

Found by: outside testing, of the fix of [bug 960](960-only-a-late-spare-knew-of-a-later-state.md).

**How it showed.** After `abreast stop`, both replicas' machines and etcd came back with sound disks, and the spare's did not. The service stayed down in 5 of 12 stops, against 0 of 3 before that fix. It said that etcd lacked its last moments.

**Cause.** A machine that had read the order sent etcd no more writes, but went on answering and saving for 1.2 s. So etcd's last notice of its disk was older than the 0.75 s beyond which a silent spare is awaited.

| option | |
|---|---|
| Save nothing once the order is read | Not built. Clients would wait 1.2 s longer, and the protocol would have to know of the order. |
| Allow a longer gap | Not built. It would widen what is left of bug 960. |
| **Hold back only the writes that change the record** | Chosen. Those are all that could take over or strike a disk. |

**Fix.** Touches go on until the process ends, and each has the disk's position. A survivor's swap is dropped as before, and it cuts no checkpoint for its backup while that is unsettled. `abreast restart` had the same mistake: [bug 1110](1110-a-restart-waited-for-a-dead-spare.md).

**Cost.** None. The fix of bug 960 stays as it was.

**Test.** `test_the_next_start_needs_no_spare`, in [test_power_cuts.py](../../tests/system/test_power_cuts.py). The simulator has no orders to stop.
