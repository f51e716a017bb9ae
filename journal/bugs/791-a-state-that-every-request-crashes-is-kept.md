# Bug 791: a state that every request crashes is kept

**Later:** what is left of this is [a limit, and costs the server only what a restart does on Linux](../a-servers-own-bug-costs-no-more-than-on-linux.md).

Found by: a review of [the new trial](../a-crash-is-tried-by-splitting-its-input.md).

**How it shows.** A confirmed request leaves a bad pointer. The idle server lives, and any request crashes it. Each client is reset in turn, and barred after its third try. `guest.restart` does nothing, and between the crashes the status says `protected`.

**Cause.** Only crashes with no input count against a state.

**Open.** To count convictions was the old rule, and that is [bug 610](610-a-repeated-crash-wipes-a-sound-state.md), which loses data. Abreast doesn't read requests. So this state looks just like a sound one whose only active clients repeat one bad request, from however many addresses.
Any rule that restarts the first wipes the second. `abreast restart` mends it at once, and from the third reset on the status's note says so.

**Why no rule can do better.** Suppose that a rule restarts the spoilt server, after some finite run in which the inputs X crashed it. Take a second server with the same code, except for a constant: it crashes on just X, and answers all else from a sound state. Abreast can't tell what code will do on input that it has not run, so the rule sees the same run, and wipes what that server had confirmed. A copy may end only on proof, so the rule is not allowed.
That covers the controls that come to mind, since each only adds to X:

| control | a sound server that fails it |
|---|---|
| Many addresses crash it, and nobody is answered between | Its clients got the same bad release, and the others are quiet. |
| A bare handshake crashes it | It has a bug at its limit of connections, and serves those that it has, much as in [bug 611](611-a-handshake-crashes-the-server-for-ever.md). |
| A request that it once answered now crashes a copy | It aborts on a duplicate. |

`94e9f9b8` did restart such a state, by the rule that lost data. The changelog has the step for those who relied on that.

**Test.** `AndOnOneThatEveryRequestCrashes` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc) is expected to fail.
