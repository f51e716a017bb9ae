# Bug 997: a stopped service waits for its spare

Found by: outside testing, of the fix of [bug 960](bug-960-only-a-late-spare-knew-of-a-later-state.md).

**How it shows.** After `abreast stop`, both replicas' machines and etcd came back with sound disks, and the spare's did not. The service stayed down in 5 of 12 stops, against 0 of 3 before that fix. It said that etcd lacked its last moments.

**Cause,** by reading. A pair that is stopping no longer writes to etcd, but can still save. So `unnoted_for` passes the 0.75 s beyond which a silent spare is awaited.

**Open.** No fix has been tried, and it has no test. One to try: go on writing to etcd until the last save. The fix of bug 960 stays, since that bug loses answers.
