# Ctrl-C ended the last replica

**How it showed.** Ctrl-C at the terminal of `abreast run` ended a lone primary at once, with the only copy of the state.

**Cause.** `StraySignals` took SIGINT from another process for SIGTERM, but let the terminal's end the process, as a convenience.

**Fix.** Every SIGINT is taken for SIGTERM. A replica that the service can't do without serves on, and says in its log and status what SIGKILL would lose.

**Cost.** To end a lone primary from its terminal now takes `kill -KILL`.

**Test.** `Terminal` in [test_last_copy.py](../../tests/system/test_last_copy.py).

Found by: outside testing.
