# Bug 77: the simulator's check of replays accused sound runs

Found by: outside testing.

**How it showed.** At `6b8b72c`, seeds 410000000121145, 410000000531074 and 255224549364949 failed `replay`. The system had done nothing wrong in any.

**Causes.** Both are the checker's.
- It knew a segment by its place alone, and did not know when a forgery was sent. An old forged FIN passed for the real one that the client sent after the takeover, and so seemed to have overtaken the replay.
- The log may replay a segment needlessly where segments came out of order, and the checker excused that only on an unsound network. But a machine that is paused just after a switchover relays late, which reorders too.

**Fix.** Forgeries are noted when they are sent. A needless replay is excused only for a segment that a guest really was given ahead of an earlier one that was relayed.
A first version excused the whole connection. The three seeds passed with it, but a reviewer found it less strict than the old check, in 23 of 942 takeovers, so it was narrowed.
Those seeds run differently since the protocol has changed.

**Tests.** [replays_test.cc](../../tests/sim/replays_test.cc) has each sound history, and beside it the unsound one that must still be refused.
