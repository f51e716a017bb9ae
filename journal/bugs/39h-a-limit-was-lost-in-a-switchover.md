# A limit that was set during a switchover's pause was lost

**How it showed.** It was read in the code. A primary that had paused for a switchover accepted `set-limit`, for its next batch, and never made
another. `abreast limits` waits for the change, so only a caller of the socket itself was misled.

**The cause.** Accepting a limit didn't look at the pause.

**The fix.** A paused primary refuses it. One that was accepted earlier goes with the pause's own cut.

**The cost.** For some milliseconds the command must be given again, on the new primary.

**The test.** `SwitchoverTest.ALimitThatCouldNotReachTheNewPrimaryIsRefused`.

Found by: outside testing.
