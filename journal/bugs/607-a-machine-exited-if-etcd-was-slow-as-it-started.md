# Bug 607: a machine exited if etcd was slow as it started

Found by: outside testing, in a run of the gate on a crowded host.

**How it showed.** `FiftyPairs` failed in `lab up`, with "m41 exited: Cannot reach etcd: Operation timed out after 326 milliseconds". All 110 machines were starting at once, as a hall does that gets its power back.

**Cause.** `abreast run`, and a fleet's agent, read the record once before they began, with a command's patience of 5 s. Under systemd the machine was started again, guest and all, which adds to the load that made etcd slow.
Meanwhile its loop had not begun, so it told no other machine what its disk held.

**Fix.** That first read is gone. Both loops already bear a silent etcd for any length of time, and say why in the status. The agent now also logs the reason, once in each outage.
A longer patience was not taken: any limit fails some hall. A wrong endpoint or password no longer fails the start, so `abreast check` is the way to learn of one beforehand.

**Tests.** [test_late_arbiter.py](../../tests/system/test_late_arbiter.py) starts a pair, and a fleet's spare, while etcd is frozen for 7 s.
`test_a_missing_etcd` demanded the exit. It now demands that `run` still runs after 7 s and has logged the reason, and that `create` is refused as before.
