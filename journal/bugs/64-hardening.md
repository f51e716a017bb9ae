# `abreast` was not hardened, and its server still has no address randomization

**How it showed.** By inspection. `abreast` parsed strangers' frames without a stack protector or fortified calls. `init` wrote `ca.pem`, from which
[passes](../../src/io/link/link_passes.h) are made, for all to read. And no promise said that the server runs without address randomization.

**Cause.** Debian's compiler turns neither protection on by itself, and the package is built without `dpkg-buildflags`. A certificate is usually public.

**Fix.** Every library of `abreast`'s is built with stack protectors, stack clash protection and `_FORTIFY_SOURCE`. A canary of the runtime's
would change under a parked guest, so only its TCP, UDP and file server have one, with fortified calls. [That canary](../../src/guest/core/canary.h) is in the image, and none of that code is on a machine's own stack at a cut. It was first hashed with a fifth key of four, which the sanitized build's assertions caught. Only its owner can read `ca.pem`. A list of revocations in the link's authority's file is heeded, where it used to be ignored.
Only the certificates that it names are refused: a list that is missing or out of date bars nobody, or it would one day keep every backup out.

**Open.**

- *The server has no address randomization.* Twins need the same addresses, and Linux can only randomize each process afresh, or not at all. A layout drawn for each
  service would have to reach a spare before its guest is loaded, but a spare's guest is loaded, and its layout compared, before it meets a primary.
  A joiner could start a second guest, as it does [for older files](13-an-update-of-a-library-kept-every-backup-out.md), and `Loading` could shift the libraries by the service's own number. But Linux places the program, the loader, the stack and the vDSO,
  and the runtime has the server's heap and mappings at a fixed address. An attack would use those. To move them takes a loader of our own, and a slower first call for every joiner. That has been thought through, and not tried.
- *etcd needs no login, and the overlay has none,* unless the operator sees to it. Requiring one would stop every pair that runs without, and VXLAN has none to turn on.

**Cost.** A check at the end of most functions, which was not measured.

**Test.** [test_security_hardening.py](../../tests/system/test_security_hardening.py), whose tests of the open parts are expected to fail;
the `Revocation` tests in [link_broker_test.cc](../../src/io/link/link_broker_test.cc); and the test of `init`.

Found by: outside testing.
