# Bug 820: a mapping that grew in place missed another program's bytes

Found by: a tester, who tried to break [the fix of bug 678](678-a-mapped-database-crawled.md).

**How it showed.** Another program appended cards to one of the machine's files, and the server followed with `mremap`. It saw 2,320 of 3,100.

**Cause.** That fix filled only the new pages, and took the old ones to be up to date. They are for a file in the image, but not for one on the disk. So the rest of the old last page stayed zeros.

**Fix.** A mapping of one of the machine's files is again read whole when it grows. To fill only that page would miss changes further back.
The test then showed an older flaw: a mapping was filled only to the size that the server had last seen. It now looks at the disk first.

**Test.** `test_a_mapping_that_is_grown_shows_all_that_another_program_has_written` in [test_volumes.py](../../tests/system/test_volumes.py).
