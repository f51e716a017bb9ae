# Bug 678: a mapped database took seconds for each insert

Found by: outside testing.

**How it showed.** SQLite with `mmap_size` and 240 MB took 1.6 to 6.5 s for each insert, and the pair lost its protection.

**Cause.** SQLite follows its file with `mremap`. A mapping of a file is a copy, and the runtime always made a new one elsewhere. So each checkpoint carried the whole file.

**Fix.** A mapping grows in place if it can, and only the new part is filled. The two parts become one mapping, or each write would walk a longer list.
One that has to move gets as many free addresses behind it as it has, and as many before it. Room only behind it would not last, since the server's next mapping takes the lowest free addresses.

**Test.** `test_a_mapping_that_follows_its_growing_file_is_seldom_copied` in [test_volumes.py](../tests/system/test_volumes.py).
