# Bug 779: arguments in brackets were split

**Found by** a tester of the operator's commands.

**How it showed.** `deploy`, `init` and `doctor` turned `[4111,4222]` into two arguments, and dropped `[]`.

**Cause.** CLI11 reads such a word as a list.

**Fix.** Words after `--` are shielded from that.

**Test.** `test_arguments_in_square_brackets_reach_the_server_as_they_were_typed`, in [test_deploy.py](../../tests/system/test_deploy.py).
