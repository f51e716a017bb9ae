# Bug 1092: the wrong certificates for etcd were judged

**Found by** outside testing.

**How it showed.** An expired cross-signature behind a valid certificate kept a sound pair from ever being `protected`. And etcd's authority expired in silence if its file also had one that lasted longer.

**Cause.** The fix of [bug 971](971-the-certificate-for-etcd-expired-in-silence.md) took the earliest end in the certificate's file, and the latest in the authority's.

**Fix.** The chain is followed by its names, from the machine's certificate to an authority, and only that is judged. Of several with one name, the last to end counts.
The first version stopped at any authority of the right name. A tester showed that this condemned a renewed intermediate whose expired forerunner was still among the authorities (bug 1172), so the later of the two is now followed.

**What is left.** If the file has several authorities, and etcd's members are signed by another than this machine is, that one is not watched, as the members' own certificates are not. Only a handshake would tell which it is. The manual says so.

**Test.** `test_only_the_chain_that_is_used_for_etcd_is_judged`, in [test_upkeep.py](../../tests/system/test_upkeep.py).
