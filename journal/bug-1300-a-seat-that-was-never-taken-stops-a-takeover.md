# A seat that was never taken stops a takeover

**How it shows.** Without storage the spare restarts. The primary writes a record with its new seat, and loses power within 2 ms, before the spare has taken that seat. All three machines then run, and the backup has the state, but nothing serves. Its status names `abreast serve-alone`.

**Cause,** from the trace and from reading. A living replica needs no vote if both other seats are vacant. The restarted primary's is. The spare's is not, since the record lists its ID, and yet it can't vote.

**Open.** A seat whose machine is heard, and has never sworn, could count as vacant. That changes a rule of voting, and should go into the model first.

**Test.** [newcomer_left_unseated](../tests/sim/scripts/newcomer_left_unseated/1.script), which is expected to fail.

Found by: a seed of the gate.
