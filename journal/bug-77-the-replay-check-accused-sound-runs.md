# Bug 77: the simulator's check of replays accused sound runs

Found by: outside testing.

**How it showed.** At `6b8b72c`, seeds 410000000121145, 410000000531074 and 255224549364949 failed `replay`. The system had done nothing wrong in any.

**Causes.** Both are the checker's.
- It knew a segment by its place alone, and did not know when a forgery was sent. An old forged FIN passed for the real one that the client sent after the takeover, and so seemed to have overtaken the replay.
- The log may replay a segment needlessly where segments came out of order, and the checker excused that only on an unsound network. But a machine that is paused just after a switchover relays late, which reorders too.

**Fix.** Forgeries are noted when they are sent. A needless replay is excused only on a connection of which some guest really was given a segment before the one that it follows.
The three seeds pass with only that changed, and the three planted bugs of the replay are still caught.

**Tests.** [replays_test.cc](../tests/sim/replays_test.cc) has each sound history, and beside it the unsound one that must still be refused.
