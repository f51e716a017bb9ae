# Bug 416: a dead backup is put out late

Found by: one fresh seed with three machines and single faults. Its script fails with 1 of 100 seeds.

**How it shows.** After two earlier faults, the backup's control lane is cut, and 40 ms later its machine is destroyed. A second on, the primary has yet to ask for its eviction, against rule 8. Nothing is lost.

**Cause,** by a trace of `keep_backup`. The primary does not count as well, so it waits before it puts its silent backup out. The lane heals 290 ms after the death, and delivers an ack that it had held.
For 520 ms the backup then counts as heard, since that ack's round trip has also lengthened the timeout. `Triage::never_mind` forgets the wait, and it begins anew.

**Open.** The wait could outlast an ack that is too late to renew the lease. But a primary that loses frames gets just such acks, and would then put a sound backup out sooner. That trades a stall for a loss, and was not built.

**Another way to it.** In one overload with storage, both machines' queues grow to 200 ms. The primary gives its backup up for the full network, but output has waited for 1 s before it has asked the arbiter.
Presumably it awaits the end of the backup's lease. That seed fails at `6b7ce8b2` too, and its script, `full_network`, with 1 of 300.

**Test.** `NorByABackupThatDiesSoonAfterOtherTrouble` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
