# Bug 482: random losses are blamed on a machine

Found by: three of 300,000 fresh seeds. Each has one or two clients, on a network that loses 1% or 8% of its packets. Nothing was lost, and nobody served alone.

| script | what happens |
|---|---|
| `needless_try` | With no fault at all, the primary is left out on trial, and the other two machines pair. |
| `only_client_is_lossy` | The only client is not heard to answer the backup for 0.4 s, and then answers just after a segment from the primary. The status says that clients don't hear the backup. |

**Cause,** by reading alone. With so few clients, a run of losses looks like a failed path. But a seed of `./run test`, kept as the third script, then showed the try on a network that loses nothing. So losses are not all of its cause, and the rest has not been found.

**Open.** To ask for more evidence would make bugs 9 and 66 worse. No fix was tried.

**Test.** `RandomLossesAreBlamedOnNoMachine` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
