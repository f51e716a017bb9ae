# Bug 644: a key with a passphrase crashed every replica

**Found by** outside testing.

**How it showed.** A renewed `arbiter.key` ended each replica that read it.

**Cause.** libcurl crashes on an encrypted key in memory if it has no password.

**Fix.** OpenSSL parses the key as it is read, so a bad one leaves the old one in use. libcurl is also given an empty password.

**Test.** `test_a_key_with_a_passphrase_leaves_the_old_one_in_use`, in [test_upkeep.py](../../tests/system/test_upkeep.py).
