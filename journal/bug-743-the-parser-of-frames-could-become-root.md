# Bug 743: the process that parses strangers' frames could become root

Found by: outside testing, by reading.

**How it would show.** A flaw in that parser would give a stranger `CAP_SYS_ADMIN`, which the unit has [for Debian's kernel](bug-169-debians-kernel-refused-the-fault-log.md).

**Open, and not tried.** A helper could open the fault log, and the replica give that capability up. But the replica also needs `CAP_SYS_PTRACE`, with which it could take the helper over, and `CAP_SETUID`. So that would withhold nothing.
A real fix moves the starting of guests and the opening of their page maps into the helper too.

Where `kernel.perf_event_paranoid` is 2 or less, an operator can take `CAP_SYS_ADMIN` out of the unit at no cost.

**Test.** `test_the_unit_that_parses_frames_has_no_capability_that_leads_to_root` in [test_security_hardening.py](../tests/system/test_security_hardening.py) is expected to fail.
