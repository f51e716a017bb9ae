# Bug 1020: a lone primary that was short of memory stopped saving when a backup tried to join

Found by: `./run test --stored`, in two tests of `Shortages`.

**How it showed.** With storage, and a limit that left no room for another thread, a join failed. The primary then could not start its image's thread again, so no answer left.

**Cause.** A join ends the thread that saves, and starts another. The stack that came free went first to the thread that disposes of the old one, and then to the pool's helpers, which are optional but were started first.

**Fix.** The helpers of the thread that saves start with its first job, and so after it. If the thread that saves can't be started, the primary waits for the last to be disposed of, and tries again at once.

At first a join's thread came before its helpers too. It then ran with no memory left, and in one run an assertion in the hashing of pages ended the lone primary. That now fails only the join, and a join's helpers start first as before.

**Cost.** That wait is about 3 ms, and only after such a failure.

**Test.** Those two tests with `--stored`, and `test_with_storage_a_joiner_does_not_cost_it_the_thread_that_saves` in [test_last_copy.py](../../tests/system/test_last_copy.py).
Those tests demand a logged reason for a failed join, with storage too. There the saving thread has no helpers, since a join fits if their stacks come free in time. And libc keeps no stacks of ended threads: with those a join fitted in 5 of 7 runs, and without them in 0 of 9. The test of this bug needs the helpers, and so accepts either outcome.
