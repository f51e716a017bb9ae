# With a long guest timeout, a primary whose guest was frozen dropped its healthy backup

**How it showed.** With `guest_timeout_ms = 900`, or `hold_limit_ms = 200`, nobody was served from then on.

**Cause.** That of [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md): the verdict on the backup came before the one on the guest. The wait was blamed on tracking, as in [bug 3](03-a-crawling-primary-dropped-its-backup.md).

**Fix.** A replica whose guest has stood still for 60 ms puts nobody out until it moves, whatever the timeouts are.

**Cost.** None beyond bug 1's.

**Test.** `PrimaryWhoseGuestIsFrozenDoesNotDropItsBackupMeanwhile` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
