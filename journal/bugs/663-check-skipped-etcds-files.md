# Bug 663: check skipped etcd's files

**Found by** outside testing.

**How it showed.** It passed missing files, and endpoints that were joined by commas.

**Cause.** It read them only to ask a running replica.

**Fix.** It always reads them. An endpoint with a comma or a space is a mistake in the settings.

**Test.** `test_check_names_the_line_and_refuses_timeouts_that_break_the_promise`, in [test_commands.py](../../tests/system/test_commands.py).
