# Bug 326: a replay took back some window

Found by: a fresh seed of the simulator.

**How it shows.** With `storage.log_unread_code`, a server chooses by unseen draws when to read a request. Both twins had read it, and offered a window of 400 bytes. After a power cut, a replay made every byte and ACK that clients had been sent, but had not read that request yet. So it offered 392. No byte was lost or wrong.

**Cause.** The [third twin](../../src/protocol/durable/third_twin.h) doesn't compare windows.

**Open.** It could demand each logged window. But a server with unseen draws would then need more tries, while a client copes with a smaller window at the cost of sending something again.

**Test.** `ANewBackupTakesNoOfferOfWindowBack` in [scripted_test.cc](../../tests/sim/scripted_test.cc), which it shares with [bug 217](217-a-new-backup-took-back-some-window.md), runs [its script](../../tests/sim/scripts/window_taken_back/after_replay.script), and is expected to fail.
