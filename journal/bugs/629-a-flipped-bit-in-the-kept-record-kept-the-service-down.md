# Bug 629: a flipped bit in the kept record kept the service down

Found by: outside testing.

**How it showed.** One bit of one machine's `records/NAME` had flipped. Both machines said that etcd had been rolled back.

**Cause.** The file had no checksum.

**Fix.** Its second line is now a digest of the first, and a file that fails it counts as missing. An older release reads only the first line, and a file of one line is still believed.

**Test.** `StateFolder` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
