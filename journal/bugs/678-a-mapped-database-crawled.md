# Bug 678: a mapped database took seconds for each insert

Found by: outside testing.

**How it showed.** SQLite with `mmap_size` and 240 MB took 1.6 to 6.5 s for each insert, and the pair lost its protection.

**Cause.** SQLite follows its file with `mremap`. A mapping of a file is a copy, and the runtime always made a new one elsewhere. So each checkpoint carried the whole file.

**Fix.** A mapping grows in place if it can, and only the new part is filled. The two parts become one mapping, or each write would walk a longer list.
One that has to move gets as many free addresses behind it as it has, and as many before it. Room only behind it would not last, since the server's next mapping takes the lowest free addresses.

**Test.** `test_a_mapping_that_follows_its_growing_file_is_seldom_copied` in [test_volumes.py](../../tests/system/test_volumes.py).

**Later runs.** The outside case for this bug has run 12 times on a crowded machine, and no insert took over 0.41 s. In 2 of the first 3 runs the pair lost its protection for a reason that was not recorded, while another lab shared its three cores and the machine compiled. Nine further runs, three of them in a row at `19d072c4`, kept it. So that loss is not traced.
The other twelve cases of bugs 670 to 683 held three times in a row, both at `4a799389` and at `19d072c4`.
