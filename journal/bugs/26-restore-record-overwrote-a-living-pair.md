# Bug 26: `restore-record --revive` overwrote a living pair

Found by: outside testing.

**How it showed.** A machine that had been given up for lost woke after a fresh start. The runbook chose it for its higher epoch, and led to `--revive`.

**Cause.** The command looked for no sign of life, and epochs of different histories can't be compared.

**Fix.** It asks as in [bug 25](25-create-started-an-empty-service-beside-a-living-one.md), with or without `--revive`, and refuses if a replica lives that serves or is not provably older. The runbook no longer goes by epochs, and the stale replica's note says where the service has gone on.

It showed again on a routed network, from a machine that had lost its link's address. The command then had no word from its own replica, and looked only for an answer by ARP. Without that word it now refuses for any holder or writer at all.

**Cost.** The command takes about half a second longer.

**Tests.** `Commands` in [test_old_states.py](../../tests/system/test_old_states.py).
