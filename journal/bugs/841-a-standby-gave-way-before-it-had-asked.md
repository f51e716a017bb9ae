# Bug 841: a standby gave way before it had asked for its turn

Fixed. Found by: writing [the model of the turns](../the-gate-of-rule-25.md).

**How it showed.** The spare has just died, and a verdict comes late, so the window is 400 ms. The primary went alone at the window's end, though its sound standby could have joined it.

**Cause.** A standby that has heard no other machine stops writing the record from 200 ms before the window's end. It first asked its primary when its own turn began, after 400 ms. By then the primary had taken its silence for its word.

**Fix.** It asks 150 ms before its turn.

**Tests.** `AStandbyGetsItsTurnAlsoInTheShortWindowOfALateVerdict` in [standby_test.cc](../../src/protocol/roles/standby_test.cc), and the model's mutant `STANDBY_ASKS_LATE`.
