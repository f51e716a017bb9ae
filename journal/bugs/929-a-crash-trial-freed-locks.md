# Bug 929: a crash trial freed a sound machine's locks

Found by: outside testing.

**How it showed.** A client's request crashed the server. Once the service was back, a second program got a lock that one on a healthy machine still held.

**Cause.** During the trial the primary takes no packets, but goes on giving the guest time. A mount's signs of life waited in the input queue, so the file server took the mount for lost. [Bug 930](930-a-surge-freed-locks.md) had the same cause.

| option | |
|---|---|
| The file server counts no ticks while input is held back. | A dead machine would keep its locks through any overload, and an older runtime would keep the bug. |
| **Signs wait behind nothing.** | Chosen. |

**Fix.** [`Batcher`](../../src/protocol/datapath/batcher.h) keeps each mount's latest sign, and adds those to every batch that brings time. A sign is no suspect in a crash trial.

**Test.** `test_a_request_that_crashes_the_server_frees_no_lock` in [test_mount.py](../../tests/system/test_mount.py).
