# Bug 415: a slow primary is put out while the spare is cold

Found by: [runs on separate machines](../storage-on-separate-machines.md), three times. Nothing was lost.

**How it shows.** After a failover the next spare took from 18 s to two minutes to warm. In that time a primary's guest became much slower than its twin, so the backup took over, and served alone for up to half a minute.

**Cause.** Without a warm spare the three machines are a pair like any other, whose loser is overtaken at once. The feed gives way to clients, so it is slowest just when the machines are crowded.

**The first argument.** To keep a slow primary while the spare warms would stall its clients for as long, against P3. To feed faster would take their processor or their network. Neither was tried.

## A review

A reviewer who had written none of this tried to break that argument. The verdict is model-labelled: **no complete fix exists, but the argument claimed too much.**

**The proof.** Let A's guest hang or crawl from *t* on, for longer than 2 s. Let the spare C lack more of the image than can reach it in 2 s, and let a client ask at *t*.

1. This is a single failure, so P3 demands the answer by *t* + 2 s. A's guest can't give it, so B's does.
2. C can't have the state behind that answer by then, and A's guest can't either. So only B's guest has it, and no pair gives that answer.
3. No feed is fast enough to avoid this. After a death the next spare starts from nothing, and A may fall sick at once.

To give up step 1 is `when_alone = "pause"`. Rule 20 asks nothing here, since no two machines can pair in time.

**Nothing is lost by that one fault.** The machine that is left alone is the one whose guest did better. A loss takes a second machine's failure: that of B's disk, or without storage B's crash. That is the stated limit of any lone replica.

**What the proof does not cover.**

- **A shorter slowness,** such as the 600 ms of the test. P3 would allow a wait of about 1 s, and the default gives up after 0.3. With `timing.guest_timeout_ms = 900` that very hang parts nobody: see `StaysWholeThroughAShorterHang`.
  But a hang that will end looks like one that won't, so every true hang then stalls clients for 0.6 s more. That is a choice, and not a proof. To wait so long only while a spare warms was not built: the backlog that a crawl leaves after 0.9 s has not been measured against P3.
  Nobody knows how long the three slownesses on separate machines would have lasted.
- **A's machine as a mere holder of checkpoints.** If only its guest is slow, it could still keep B's checkpoints in its shadow or on its disk. No role does that. It would not help where the whole machine is crowded.
- **The length of the gap.** A faster feed would shorten the two minutes.

## A shorter slowness is now borne

While it feeds a spare that has yet to be warm, the backup lets a stuck or slow guest of its primary's have 700 ms in all, and not 300. The primary says that it is sick as early as before, so it neither checkpoints nor drops its backup meanwhile.
A true hang then stalls clients for 0.4 s more. A `guest_timeout_ms` below its default, as in the fast profile, is left as it is.

**Tests.** `APrimaryThatIsSlowForAMomentKeepsItsCopyWhileTheSpareWarms` in [standby_test.cc](../../src/protocol/roles/standby_test.cc) passes. `AndOneThatIsSlowForLonger` is the proof's case, and is expected to fail.
