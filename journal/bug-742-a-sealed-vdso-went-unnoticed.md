# Bug 742: a sealed vDSO went unnoticed

Found by: outside testing, by reading.

**How it would show.** Where Linux has sealed the vDSO, a library that looks it up by itself gets this machine's clocks. Nothing told the operator, unless the server was written in Go.

**Cause.** The runtime can neither change nor unmap a sealed vDSO, and can't know whether a library will use it.

**Fix.** `abreast doctor` and the status name it. The difference itself remains.
To take the vDSO out of the guest's auxiliary vector would end it, but could not be tried: the test machine's kernel doesn't seal the vDSO.

**Test.** `Launch.RefusesGoWhereTheVdsoIsSealed` in [launch_test.cc](../tests/guest/launch_test.cc) seals its own.
