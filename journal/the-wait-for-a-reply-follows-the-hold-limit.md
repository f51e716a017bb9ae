# The wait for a client's reply follows the hold limit

**Problem.** CI failed `test_images.Churn.test_pages_that_it_must_ask_for` with "2 != 1: the backup was not there throughout", before the test's own fault.
That assertion says that the epoch changed, and not that images differed. Seven other tests failed in that run, and no log of it was kept. At `4a87159` this test had passed 163 times of 163.

**How we looked.** It and its sibling passed 48 times running, six or eight at once and beside labs that came and went. With four copies squeezed onto four cores it failed once in 16 runs, with the same assertion,
and the log had the reason: "the backup could not reach the clients, and the network had no room for a detour". Nothing had kept the backup from the clients. So we logged each state of
[`DeliveryProbe`](../src/protocol/health/delivery_probe.h), and found that **5 of 8 ordinary runs, which passed, had taken a detour.**

1. Verifying 1 GiB holds a checkpoint for 1.5 s or more, which `verify = true` allows by a hold limit of 60 s. The primary pushes input back meanwhile, and so reads nothing.
2. The probe waited for a client's reply for at most 1.2 s, a bound that was chosen for a hold limit of 0.6 s. The reply lay unread, and the probe tried the detour.
3. The checkpoint ended, the primary read that reply, and took it as proof that clients hear only the detour.
4. A backup that detours is dropped if the network queues for 20 ms. A busy machine is enough for that.

The probe is newer than `4a87159`. No answer was wrong and no image differed, in any run.

| option | verdict |
|---|---|
| No probe when verifying | Then verifying would no longer test the system that serves. |
| Begin the wait again while the primary has taken no input for 0.9 s (`875d56e`) | **Wrong, as a reviewer showed.** A saturated guest never has room when the primary looks, so a mute backup was not found in 8 s, where it had been in 1.3. That is now a test. |
| **Let queues lengthen the wait by up to the hold limit, if that is over 0.9 s** | Chosen. Input is pushed back for no longer than that, and nothing changes at the default settings. |

| | before | after |
|---|---|---|
| Ordinary runs that took a detour | 5 of 8 | 0 of 24 |
| Failures, with a queue on the clients' network for 0.2 s in each 0.9 | 2 of 8 | 0 of 8, with the rule that lost |
| `PatientPair.ReplyThatThePrimaryLeavesUnreadCastsNoDoubtOnTheBackup` | fails every time | passes |

At `892122d` the test then passed 200 times in a row, eight at once.

## Two other ways to the same assertion

- **A neighbour's start silenced the primary.** That was seen in another test of images, and has [its own entry](nothing-holds-a-core-while-it-starts.md). Which of these two struck in CI can't be told.
- **A busy primary seemed to crawl** beside a twin that was idle only because a checkpoint was being put into it, and stepped down after 300 ms. A reviewer forced that in a unit test. No lab showed it.
  The backup's acks now say when it is installing, and the guests are not compared then.

The reviewer found no way for images to differ, for a takeover not to come, or for a client to be wronged, and found the changes to tests and to the lab as strict as before.

**Wrong guesses.** I first suspected the controller's rule for a sick backup, then the `MADV_DONTNEED` of the verifier's copy. Neither showed in any log. Then I found the held core, and nearly stopped there.

**Left as it is.** `QueueProbe` also counts an answer that lies unread for 0.7 s as lost, if the network was queueing just before. The status may then say `congested` for 0.6 s too long.
