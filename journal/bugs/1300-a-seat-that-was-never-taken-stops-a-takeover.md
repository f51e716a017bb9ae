# A seat that was never taken stops a takeover

**How it shows.** Without storage the spare restarts. The primary writes a record with its new seat, and loses power within 2 ms, before the spare has taken that seat. All three machines then run, and the backup has the state, but nothing serves. Its status names `abreast serve-alone`.

**Cause,** from the trace and from reading. A living replica needs no vote if both other seats are vacant. The restarted primary's is. The spare's is not, since the record lists its ID, and yet it can't vote.

**Fix.** To a backup, the third seat counts as vacant while its machine is heard and has not sworn. It has held nothing and helped nobody, and with the primary's seat gone no epoch can begin without the backup. The Spin model doesn't have this rule.

**Test.** [newcomer_left_unseated](../../tests/sim/scripts/newcomer_left_unseated/1.script).

Found by: a seed of the gate.
