# Bug 742: a sealed vDSO went unnoticed

Found by: outside testing, by reading.

**How it would show.** Where Linux has sealed the vDSO, a library that looks it up by itself gets this machine's clocks. Nothing told the operator, unless the server was written in Go.

**Cause.** The runtime can neither change nor unmap a sealed vDSO, and can't know whether a library will use it.

**First fix.** `abreast doctor` and the status named it, and the difference itself remained.

| option | |
|---|---|
| The host takes the vDSO out of the auxiliary vector at the `exec`. | It needs `ptrace`, makes each of Go's many looks at the clock a trap, and changes the addresses of a state that an older runtime has stored. |
| **The runtime makes a copy, and has the auxiliary vector and the loader's list lead there.** | Chosen. The copy is given the same jumps as an unsealed vDSO, and is in the image. |

**Fix.** That, in [image.cc](../../src/guest/core/image.cc). The warning is gone, and a server in Go is no longer refused on such a kernel. `/proc/self/maps` still names the original, as it describes the real process in all else.
No kernel that seals the vDSO by itself was at hand.

**Test.** `ALibraryGetsTheServicesClocksWhereTheVdsoIsSealed` in [libraries_test.cc](../../tests/guest/libraries_test.cc). A plugin seals the guest's vDSO by `mseal` before the runtime starts.
[test_go.py](../../tests/system/test_go.py) does the same to a real etcd, through a failover, with the service's clock a day ahead of the kernel's. Without the copy, etcd's answers had the kernel's date.
