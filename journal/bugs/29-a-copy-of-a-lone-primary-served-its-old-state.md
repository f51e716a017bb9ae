# Bug 29: a copy of a lone primary served its old state

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes),** but for their limit of a machine that hears nobody who knows better. What follows is of the design before them.

Found by: outside testing.

**How it showed.** By reading. A virtual machine that is reverted or cloned keeps its incarnation and its clocks, so it sees no gap.

**Cause.** A write demanded only a least version.

**Fix.** A lone primary is now the record's only writer, and demands a greatest version too: the last that it saw, and one more for each write since whose outcome is unknown. A copy is refused before it has written, falls silent and keeps its state, and the original notices nothing.
No replica adopts a record that makes it the primary unless it asked for that.

In a pair both write, so the version can't tell. Each replica there keeps a tally under a key of its own, which the same transaction tests and raises (`WriteCount`). That covers two machines that are reverted together.

A copy serves until its first write is refused: within 0.1 s if it is alone, and `arbiter.touch_ms` in a pair. It can't know sooner without asking etcd before every answer.

A lone primary with storage now does that, [for bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-sole-disk), so its copy gives no new answer. Without storage that has not been tried.
For a pair whose machines are reverted together it can't be done: until one of them hears from etcd, each is told just what it was the first time, when rule 9 made it answer. One replica's copy is [bug 860](860-a-reverted-replica-stood-by.md).

To watch the time of day would not narrow that: a reverted machine's clock is reverted too, until something sets it. Nor does [a generation ID](#the-virtual-machines-generation-id) close it.

**Cost.** Each write of a pair's puts a second, empty key, and one such key for each machine stays in etcd. etcd's user needs a permission for the prefix, not for the record's key alone.

**Tests.** `LonePrimaryFallsSilentIfACopyOfItHasWrittenTheRecord` and `NeitherReplicaOfAPairGoesOnAloneIfCopiesOfBothHaveWrittenTheRecord` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
`NorDoesItServeUntilItsNextWrite` there is expected to fail.

## Two failed tries

**A pair asks etcd before each answer.** That is [the try for bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-failed-try-a-pairs-answers-wait-for-etcd-too), which stalled clients for 2.2 and 3.2 s. It must also carry on once etcd is silent, and then two copies answer as before.

**A lone primary without storage does.** Each answer waited for a write that was sent after it had been made. In one run each, on crowded cores, p50 went from 3.4 to 47 ms, and p99 from 41 to 110. No copy was made to test it, since no hypervisor was at hand.
It was not kept. With a slow etcd the same wait stalled a storing replica's takeover for 3.3 to 5 s, and [the way out for that](1021-a-sole-disk-and-a-slow-etcd-stalled-a-takeover.md) let answers go ahead of etcd, which was this bug again, until it was undone. And each lone replica of a fleet would write to their common etcd without a pause.
So this half is a choice for P3 with a slow etcd, and not a proof that nothing could narrow it.

## The virtual machine's generation ID

This was not tried, since no hypervisor was at hand. What follows is from reading Linux's `vmgenid` driver and its history.

- A process can't read the ID. The driver gives it only to the kernel's random numbers. Linux 6.8 sent an event when it changed (ad6bcdad2b67), and 6.9 took that back (3aadf100f93d). Debian 12's 6.1 never had it.
- Any word from that driver comes late. It follows an interrupt, which is handled while the reverted processes already run. A replica that has yet to get it is told just what it was the first time, when it had to answer, so it answers.
- A hypervisor need not have the device at all.

So it could shorten the 0.25 s on some machines, and can't close the bug. What could is a counter that the hypervisor changes before the machine runs again, and that a process reads before each release. The `vmclock` device is reported to have one in recent kernels. That is untried.
