# Bug 420: an empty spare won the join after a power cut

Found by: a power cut of three separate machines, at the main load.

**How it showed.** The service came back from one disk. The other replica had read its own disk meanwhile, so its join would have sent little. But the spare, which had nothing, joined in its place.
Protection then took 60 s. It took 22 where the other replica won, and the target is 30. Nothing was lost.

**Cause.** Both dial as soon as the record has a place, and the primary takes the first whose call comes once it accepts any. Here it had turned the right one away 64 ms earlier, while it changed the list of disks.

**Fix.** A spare that sees the service down, with two other machines' disks in the record, leaves the place to them for 2 s. A spare that has a copy in memory doesn't wait, nor does any while the primary is pairing.

| option | |
|---|---|
| The primary chooses among those that call | It would have to hold several links, and wait for the better one just the same. Not built. |
| The 500 ms for which a cold spare defers to a warm one | A primary that has just come back has a backlog, and may admit nobody for longer. Not tried. |

**Cost.** If the other replica dies just then, protection comes 2 s later. If the primary admits nobody for all of the 2 s, the two race as before. The fix has not been run on separate machines.

**Test.** `AfterAPowerCut` in [node_test.cc](../../src/protocol/roles/node_test.cc).
