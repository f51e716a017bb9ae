# Bug 606: timeouts that can't keep the bound are accepted

Fixed. Found by: outside testing, by reading.

**How it shows.** `timing.peer_timeout_ms = 700` is accepted. A dead primary takes requests with it, so the address must move before the client's repeat at 1.4 s, or the client waits for the next, at 3 s.

**Cause.** `check_timing` adds up the arbiter's, the guest's and the peer's timeouts. It leaves out the 300 or 600 ms for which a backup that doubts itself waits as well.

**Fix.** The 1,400 ms are counted anew.

| | default, in ms |
|---|---|
| The silence: `peer_timeout_ms` or [a hiccup](../a-hiccup-costs-no-copy.md), and two heartbeats | 190 |
| One call to etcd that times out | 300 |
| In periodic mode, the period | 2 |
| The swap and the announcement | 80 |
| Self-doubt | 600 |

Self-doubt now gets only what the others leave, and settings that leave it less than 360 ms are refused. So `peer_timeout_ms` may be up to 640.
To keep the 600 and refuse all above 400 would have been simpler, but would stop replicas whose settings the manual had allowed. The 80 and the 360 are estimates: half of the second is still twice a takeover.

**Cost.** A few settings that were accepted are refused, such as a `peer_timeout_ms` from 641 to 700.

**Test.** `APeersTimeoutMustLeaveTimeForSelfDoubt` in [config_test.cc](../../src/config/config_test.cc) and `SelfDoubtGetsWhatTheTimeoutsLeave` beside it.
