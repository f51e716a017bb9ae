# Bug 305: an overload of several cores parts the pair

Found by: runs of the sale load.

**How it showed.** With storage and four cores or more, load alone dropped the backup, because "the link to the backup is too slow". Here that happened in 3 of 4 runs of
`./run bench sale --cores 5 --threads 5 --work 16 --rate 130000 --cards 2000000 --connections 20000 --seconds 15`, on 16 cores that other work shared.

**Cause.** A cut waits while the cores together have over 1,024 pages left to protect, and a core was woken for that only if it had over 320 itself. Once input was pushed back, nothing else woke them. A trace showed 1,050 pages, unchanged until the verdict.

**Fix.** Such a cut wakes every core that has pages left. None of 3 runs then dropped the backup. `ACutWakesACoreThatSleepsOnAFewPages` in [tracking_test.cc](../../tests/guest/tracking_test.cc) holds this.

**A wrong guess.** I first took it for strain, since the primary's rest before a cut, and its own guest's way there, counted against the backup. A rule that left them out was built, and not taken. No trace showed that strain to reach a verdict,
and with the rule a script of bug 177 failed 15 of 200 seeds, where 8 had.

**Needless failovers.** Two of those three runs had a failover instead. The primary's guest "was stuck", "left a client waiting", or was "much slower than the backup's". Twins that race do unequal work: in one trace the primary's was busy for 90% of the time, and its twin for 13%, for half a second. The shared cores may be part of it.

**One rule.** All three verdicts compare the primary's guest with its twin, as if both did the same work in the same order. Twins that race on a backlog don't.
So the twin's lead counts only once the primary's guest is no longer at work. It is at work while it is mostly busy, has the processor, and answers different clients at no less than half of its usual pace.

| verdict | now | what still finds a real fault |
|---|---|---|
| "was stuck" | The 300 ms count from when the guest was last at work. It stays held at its cut meanwhile. | A held guest gets no input, so its backlog ends. A thread that still computes then is a runaway. |
| "left a client waiting" | Each heartbeat says whether the guest is at work, and the backup gives no verdict while it is. | Packets are pushed back, and ticks go on, so the backlog ends here too. Before, a full window stopped the ticks, and the guest could not have answered. |
| "much slower" | A guest that has the processor gets four times as long, about 1 s. A twin that idles while it is behind counts for nothing. | A guest without the processor goes as soon as before. |

**In a lab.** `./run bench sale --cores 3 --threads 3 --work 32 --rate 80000 --cards 500000 --connections 4000 --seconds 10` had nine takeovers in one run.
With this rule alone, one run at 100,000 requests a second had none, and was protected throughout, though clients waited for 22 s. A cause inside the guest [was mended too](../a-thread-with-a-backlog-gives-way.md).

**Not taken.** To excuse any guest that answers would keep for ever a machine that has slowed while the load grew. And it would hide every hung thread, since the other threads go on answering.

**The cost.** The backup still holds a checkpoint for at most 800 ms. If a thread hangs while the others have a longer backlog than that, the twins only seem to race, as in [bug 6](06-a-deadlock-was-copied-over-the-healthy-twin.md).

**On crowded processors.** I called this fixed after that one lab, which was too soon. With both fixes, a run in which each guest got about one processor for five cores had five takeovers: two for "was stuck", and three for "much slower". No answer was wrong.
A guest without the processor is never at work, and its processor time was that of core 0 alone, which uses little once the cores stop polling. Nor does the primary know that its twin is as starved, since the backup reports only its busy time.
That had three causes.

| cause | fix |
|---|---|
| Threads gave way after 20 ms of processor time, and the host gives its verdict after 300 ms of real time. | While a twin runs, they also give way after about 50 ms of real time. |
| Only core 0's processor time counted. | All the cores' does. |
| A guest that had under half of a processor counted as starved, however much it got done. | It has enough while it answers at 80% of its usual pace, unless it gets under an eighth. |

Takeovers in runs of `./run bench sale --cores 4 --threads 4 --rate 45000 --cards 1000000 --connections 4000 --seconds 5 --workers 2 --storage none`, in turn, on eight cores that other labs shared. The machine's load average was 55 to 120.

| build | takeovers in each run | each guest's processors |
|---|---|---|
| before | 5, 7, 5, 2 | 0.1 to 0.7 |
| with all three | 0, 0, 0, 0, 0, and 0 in a run of 7 s on four cores | 0.2 to 0.9 |

No answer was wrong. Clients waited for 19 to 30 s with either build, and some gave up. The fixes were not run one by one.

**Not taken:** to have the backup report its guest's processor time. Linux runs a process that mostly sleeps at once, so a twin that is ahead would look well on a machine that is just as crowded.

A guest that crowding has cost its pace, or that gets under an eighth of a processor, is still replaced. That can't be told from a sick machine.

**Tests.** `NorOneWhoseRacingTwinHasLessToDoForAMoment` and `GuestIsOverloaded` in [controller_test.cc](../../src/protocol/flow/controller_test.cc), and `GuestAtWork` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc).
