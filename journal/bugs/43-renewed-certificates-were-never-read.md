# Bug 43: renewed certificates were never read

Found by: outside testing.

**How it showed.** The link's certificates were renewed on both disks in good time. Once the old ones had expired the pair still said `protected`,
but after the next fault nobody could join the survivor, and the survivor could not be restarted without losing the state.

**Cause.** `LinkBroker` made its `TlsContext` once, at the start.

**Fix.** [`Upkeep`](../../src/daemon/loop/upkeep.h) rereads the machine's file and those that it names twice a second, on a thread of its own. When the link's
files have changed it makes a new context, which checks that the key and the authority fit the certificate, and hands it to the broker. Links that are up stay as they are.
A file that fails the check leaves the old context in use, is tried again, and is named in the status's `advice`.

**Cost.** One more thread in each process, and some small files read twice a second.

**Tests.** `LinkCertificates` in [test_upkeep.py](../../tests/system/test_upkeep.py). They change the authority, which shows the same cause without waiting for an expiry.
