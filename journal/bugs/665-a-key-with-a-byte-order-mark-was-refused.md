# Bug 665: a key with a byte order mark was refused

**Found by** outside testing.

**How it showed.** The error asked for the 64 digits that the operator saw.

**Cause.** The mark was read as text.

**Fix.** It is dropped from every text file, also a password. The output of `storage.key_command` was missed at first, and loses it too.

**Test.** `MayFollowAByteOrderMark`, in [storage_key_test.cc](../../src/config/storage_key_test.cc).
