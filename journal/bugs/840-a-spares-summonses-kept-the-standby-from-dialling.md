# Bug 840: a faulty spare's summonses kept the standby from dialling

Fixed. Found by: one of the simulator's seeds.

**How it showed.** One lane of the spare's link was cut, and the pair then parted. The primary went alone beside its sound standby, against rule 20. Nothing was lost.

**Cause.** The spare called the standby every 300 ms, and its summons never arrived. A standby dials its primary at most every 300 ms, and counted that from any call, also one that it had accepted. So it never dialled.

**Fix.** Only its own dials count. The script failed with 1 of 300 seeds, and now with none.

**Test.** `AndIfTheSpareCrawlsInItsJoin` in [scripted_test.cc](../../tests/sim/scripted_test.cc), with the script `keeps_summoning`.
