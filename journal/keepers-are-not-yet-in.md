# Keepers are built, and not yet in

These files have [the models](models-of-keepers.md), [the tails](a-keeper-holds-a-tail.md) and the lines between seats, all unused. The protocol that uses them is in the history, as the second parent of the merge "Keep the work on keepers in the history".
That merge changed no file, so a plain merge would not bring it back. On a branch from it, use `git restore --source=MERGE^2 --staged --worktree :/`. Its third parent has the tracing that [timed the main load](where-the-main-loads-time-goes.md), with a switch that is unsafe.

**What works there.** A primary whose link dies and whose disk is then wiped loses nothing, on the real programs, with a cold spare, a warm one or a keeper. A service of `b5dafe61` was upgraded with its connections. The simulator's last few thousand seeds passed.

**Why it is not in.** By their last results, 436 system tests passed, 30 failed and 511 were not run. Several planted bugs are no longer caught, and `src/protocol` grew by 3,500 lines where it should shrink. And it can still lose what these files keep:

- Two replicas without storage answer while the only machine with a disk is away.
- After a stop, `abreast save` takes a store that was put back. With one disk wiped, so does a recovery with an input log that was put back.
- A build that is deployed without a backup is on one machine.
- A reading found four more ways to lose answers, and four in which one faulty machine keeps the others from serving. The simulator hides most of those, since its faults all heal and it never puts a keeper's disk back.

That parent's journal has the details, in `a-reading-of-keepers.md`, `three-seats.md`, `two-seats-hold-each-answer.md` and `a-keeper-is-a-process.md`.
