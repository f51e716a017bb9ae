# Bug 346: a replay reads another time in the kernel's page

Found by: a reviewer, with a server written against [the input log](the-input-log.md), at its first power cut.

**How it shows.** The server reads the seconds in the `vvar` page, which Linux keeps for the vDSO, and puts them in its answers. No replay matches, so the service waits for an operator. No answer is wrong.

**Cause.** The runtime redirects the vDSO's functions, and leaves their data readable. Twins nearly always agree on the second, so nothing warns of it.

**Fix.** With the log, the runtime makes that page unreadable. At the first fault there it gives the page back, and logs nothing more. A kernel that seals the page forbids that, which the manual lists among the risks.

**Test.** `test_a_look_at_the_kernels_page_of_times_waits_for_a_checkpoint` in [test_input_log.py](../tests/system/test_input_log.py).
