# A single failure reset idle connections whose keepalive allowed one probe

**How it showed.** With `TCP_KEEPCNT` at 1, or a short `TCP_USER_TIMEOUT`, the survivor of a failover reset the connections whose probe had fallen into it.

**Cause.** The probe never left, or its answer died with the primary, and nothing sent another.

**Fix.** Repeating the probe at the takeover would not do: Linux answers one such segment in 500 ms, and may just have answered the first. So a keepalive of fewer than three probes is made one of three, spread over the same time and at least a second apart. That holds for every kind of failure, noticed or not.

**Cost.** A dead peer is sent up to two more probes. Each wait is rounded up to the timers' second, so it may be given up some 4 s later than before.

**Test.** `Dial.KeepaliveOutlastsAFailureHoweverFewProbesItAllows`.

Found by: outside testing.
