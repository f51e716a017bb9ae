# Bug 79: a backup was blamed for a thin link

Found by: outside testing.

**How it showed.** At `6b8b72c`, the simulator's overload 214089342391985 gave "the backup could not keep up" as the reason for a drop that a thin link had caused.

**Cause.** The link built the strain. When it came back, the backup's guest was busy for 250 ms with the burst. That added nothing to the strain, since the delay was falling, but it added to the backup's share of the blame.

**Fix.** A backup's guest takes no blame while the delay is falling. The seed passes with that change. It costs nothing.

**Test.** `ControllerTest.NorIsItBlamedForTheStrainThatTheLinkBuiltBeforeItCaughtUp` in [controller_test.cc](../../src/protocol/flow/controller_test.cc).
