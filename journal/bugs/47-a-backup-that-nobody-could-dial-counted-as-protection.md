# Bug 47: a backup that nobody could dial counted as protection

Found by: outside testing.

**How it showed.** A backup's `link.address` was one that no peer could reach. The pair said `protected`. After a takeover nobody could join the survivor, and its address could not be changed without losing the state.

**Cause.** A joiner dials the primary, so its own address was not used until it was the primary itself.

**Fix.** The primary [dials each joiner back](../../src/protocol/health/dial_back.h) at the address that it gives, until that very process has answered. Until then the pair has the obstacle `backup_undialable`,
and refuses a switchover. The backup is kept, since a second copy that can take over is better than none, and it can still be restarted with the right address.

**Cost.** One more TLS handshake at each join. The address is tried only then, so a firewall that is closed later is not noticed.

**Test.** `UndialableBackup` in [test_upkeep.py](../../tests/system/test_upkeep.py).
