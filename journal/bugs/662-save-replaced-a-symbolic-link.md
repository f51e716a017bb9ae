# Bug 662: save replaced a symbolic link

**Found by** outside testing.

**How it showed.** It reported success, and left the old archive behind the link.

**Cause.** The check followed links, and the rename did not.

**Fix.** The path is resolved first. A link to nothing is refused.

**Test.** `test_it_brings_its_command_along_and_is_saved_through_a_link`, in [test_archives.py](../../tests/system/test_archives.py).
