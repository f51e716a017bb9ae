# Bug 46: a backup with other settings counted as protection

Found by: outside testing.

**How it showed.** A backup whose file lacked the primary's `outbound.allow` joined without a word. The backup releases output, so from then on the server's dials hung, with no fault.
A `when_alone = "pause"` that only the primary had was lost at a failover. The status said `protected` throughout.

**Cause.** Nothing compared the two machines' settings, and each routed by its own.

**Fix.** The link's first messages carry [`Terms`](../../src/protocol/link/terms.h): the settings that the server or its operator relies on. A backup releases and routes by its primary's.
While they differ, the pair has the obstacle `unlike_settings`, with the keys in its note. It is not refused, since then no setting could be changed on a running pair: a takeover still works,
and so does a switchover that is confirmed by `--yes`, or by stopping the primary.

**Cost.** The link's version rose. `switchover` has one more flag. `wait --protected` doesn't return in the middle of such a change.

**Tests.** `UnlikeSettings` in [test_upkeep.py](../../tests/system/test_upkeep.py).
