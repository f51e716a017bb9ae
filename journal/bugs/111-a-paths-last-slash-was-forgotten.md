# Calls went ahead on paths that ended in a slash or a dot

**How it showed.** `rmdir("link/")` removed the link's target, `rename("report", "archive/")` made a file named `archive`, and `rmdir("d/.")` removed `d`.
Linux refuses each. It also refuses `sendfile` to a file that is open for appending.

**The cause.** The walk of a path follows a last link if a slash comes after it, as `open` and `stat` want, and then forgot how the path had ended.

**The fix.** Calls that make or remove a name use `find_name()`, which keeps the link and says how the path ended. They then give Linux's errors.

A tester then compared 3,122 random calls with Linux. `open` with `O_CREAT` on `file/` gave `ENOTDIR`, `EEXIST` or `ELOOP` for `EISDIR`, and where two errors
applied to a `rename`, it could give the other. Both now check in Linux's order.

**The cost.** None.

**The test.** `check_endings_of_paths` in `tests/guest/coherence_checks.cc`, which also runs on bare Linux, and `Files.MakingOneByAPathThatEndsInASlashGivesEisdir`.

Found by: a tester of this round.
