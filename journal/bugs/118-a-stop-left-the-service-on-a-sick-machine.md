# Bug 118: a stop left the service on a sick machine

Found by: a tester of this round.

**How it showed.** A lone primary had been asked to stop. A machine joined whose frames didn't reach the clients. The primary handed over to it after 30 ms, and ended, and nobody was served again.
SIGTERM did the same to either replica within about 0.6 s after the other had hung or gone mute.

**Cause.** A replica left if nothing was known against its partner, and a sickness takes up to a second to be found.

**Fix.** It now [needs a proof that is newer than its wish](../../src/protocol/health/parting.h). A primary lets its backup go once its own guest has finished a batch and the gateway has answered its ping. A primary that is
leaving hands over once the gateway has answered the backup's. Without such a proof each waits until a sickness would have been found, and then the usual rules apply.

A tester then showed that an idle primary still handed over to a mute backup once that wait was over, took the service back, and did so again every 3 s. Only waiting clients could show a backup to be mute.
Now the gateway can too: if it answers only the primary's pings for a second, the status says `backup_unheard`, and no switchover begins. The backup says how many pings it has sent, since the simulator found that one which stutters sends too few to be judged by. Nor is it judged while the network is full. And a gateway that answered just ten pings a second gave a tester false alarms, so the primary leaves gaps before its verdict.
That finding, and [bug 114](114-clients-that-only-the-backup-could-not-reach.md)'s, made up for the planted bugs `false_protection` and `mute_backup_trusted`, so those now take them out too.

A gateway that faltered for 0.2 s also put off the verdict on a mute primary until the wait was over. So that wait doesn't run while the gateway's last answers were all the backup's.

A later tester made one guest crawl, and at once stopped the other replica. A crawling guest still finishes a batch and answers a ping, so the service was left on it, and clients waited for 8 to 9 s.
Now the proof counts only once the pair has kept within `timing.lag_limit_ms` for 150 ms after the wish. That adds up to 0.13 s to each step of a stop, and a pair that keeps lagging takes the whole wait. The tests of `Crawl` in [switchover_test.cc](../../src/protocol/roles/switchover_test.cc) show it.

A fixed wait of 1.5 s would have been simpler, but would have made every stop of a primary take 3 s.

**Cost.** A stop takes about 0.1 s longer for each of its steps, and 0.7 s where the gateway answers no ping. Clients don't wait for that.

**Test.** `Stopping.test_a_replica_does_not_leave_the_service_to_one_that_has_just_gone_mute` and the next in [test_switchover.py](../../tests/system/test_switchover.py), and
`SwitchoverTest.BackupThatIsLeavingTakesOverFromAGuestThatHasJustHung`.
