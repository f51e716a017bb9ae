# Bug 601: past connections crash the survivor

Found by: outside testing.

**How it showed.** After 2.9 million short connections and no miscompare, the backup aborted as it took over. The status had said `protected`.

**Cause.** The rewriter kept a row for the store for each tuple that had changed, closed ones too, and only an install emptied that table. The next manifest had them all, in one frame, whose size is checked against 64 MiB.

**Fix.** The table now holds what the store has, and only for tuples that differ, so it never outgrows two tables of live connections. Rows also spread over entries and frames, since `max_connections` allows 16 million live ones. The store's format is the same.

What else only an install resets: the offsets that are kept aside had this bound already, recent RSTs have a fixed one, and drift is [bug 602](602-a-drifted-twin-stalls-a-takeover.md).

**Test.** `OwesAStoreOnlyTheRowsThatItLacks` in [rewriter_test.cc](../../src/protocol/lockstep/rewriter_test.cc), and `TakesMoreRowsThanAFrameHolds` in [store_test.cc](../../src/protocol/store/store_test.cc).
