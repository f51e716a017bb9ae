# Bug 791: a state that every request crashes is kept

Found by: a review of [the new trial](a-crash-is-tried-by-splitting-its-input.md).

**How it shows.** A confirmed request leaves a bad pointer. The idle server lives, and any request crashes it. Each client is reset in turn, and barred after its third try. `guest.restart` does nothing, and between the crashes the status says `protected`.

**Cause.** Only crashes with no input count against a state.

**Open.** To count convictions was the old rule, and that is [bug 610](bug-610-a-repeated-crash-wipes-a-sound-state.md), which loses data. Abreast doesn't read requests. So this state looks just like a sound one whose only active clients repeat one bad request, from however many addresses.
Any rule that restarts the first wipes the second. `abreast restart` mends it at once, and from the third reset on the status's note says so.

**Test.** `AndOnOneThatEveryRequestCrashes` in [crash_trial_test.cc](../src/protocol/replica/crash_trial_test.cc) is expected to fail.
