# Coming back from a disk

The wait of 4 s has since lost its end: see [bug 211](bugs/211-a-disk-that-has-lost-its-last-writes-can-serve.md).

**The problem.** After a power cut every machine is a spare, and the record names processes that are gone. One of them must serve again, but never from an older state than clients saw (P6).

**The claim is one swap, and needs no clock.** Nothing has left that a listed disk lacks, and the swap fails if anybody has written the record since it was read. The other disks stay listed until the winner has a checkpoint of its own epoch, so a second cut
during a recovery loses nothing. The winner is then an ordinary promoted primary: its guest reports each connection and sends again what is unacknowledged. So the comparator's table need not be stored, only the offsets and [the RSTs](bugs/176-a-power-cut-loses-a-reset.md).

The rest of [Recovery](../src/protocol/roles/recovery.h) is for a disk or an arbiter that has forgotten something.

| | shown by |
|---|---|
| A copy of the disk from before it was listed | The position at which the record listed it. |
| A later copy | The position in that machine's last touch of the record, kept under a key beside it. In the record itself, each touch would have been a swap that the partner must follow. |
| A copy from within the last touch | The other disk, which is later. A machine waits 4 s to hear of that. |
| An arbiter that was rolled back | A checkpoint, a kept record, a notice or a testimony of a later record. |

A random name for each store was planned, to tell an empty or foreign disk from the listed one. The position does that already, and the machine's name is in each checkpoint.

**What is left.** A sole disk that has lost less than one touch, 250 ms in a pair and 100 ms alone, serves an older state. So does a struck disk, if etcd was rolled back to before the strike, that machine never saw a later record, and all others are silent.

**The clock** comes back later by the outage, as the time of day measures it, and by at least 3 s. Clients drop a segment whose timestamp is older than the last, and a keepalive may have left a second after the last checkpoint.

**Wrong at first.** Any answer that showed the old record was taken for a refusal of the claim, though it might be to a read that had overtaken it. The simulator found that in about 1 seed of 2,000.

## The rules in 0.3.0

Start etcd and the machines, in any order. A machine whose disk counts loads it, and serves in a new epoch. The others read their own disks meanwhile, so little has to cross when they join. A spare whose disk didn't count waits 2 s, so that the other disk's machine becomes the backup.

**An old disk can serve only if nothing shows that it is old.** Two things do: what the other seats hold, and the last commit that each knows to have been cleared, which the third seat syncs five times a second.
A state serves only if it has all of that, and a second seat votes for it.

**After a power cut the service waits for both machines that held its last answers,** since either may have a later state. If etcd has been wiped or put back, it waits for the third seat too. The note names the one that is silent. It is enough that `abreast` runs there, even on a disk that is empty or dead.
A machine whose disk gives errors says so within 2 s, and one whose disk hangs within 20 s. After a crash of the server, which the machines have outlived, that too takes 2 s.
A machine makes way for another if it can't load what it has, write its promise, or reach etcd.
