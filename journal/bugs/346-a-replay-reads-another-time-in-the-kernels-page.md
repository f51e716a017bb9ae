# Bug 346: a replay reads another time in the kernel's page

Found by: a reviewer, with a server written against [the input log](../the-input-log.md), at its first power cut.

**How it shows.** The server reads the seconds in the `vvar` page, which Linux keeps for the vDSO, and puts them in its answers. No replay matches, so the service waits for an operator. No answer is wrong.

**Cause.** The runtime redirects the vDSO's functions, and leaves their data readable. Twins nearly always agree on the second, so nothing warns of it.

**Fix.** With the log, the runtime makes that page unreadable. At the first fault there it gives the page back, and logs nothing more. Where Linux has sealed the page, all code counts as unread, so by default the log is not used.

**Test.** `test_a_look_at_the_kernels_page_of_times_waits_for_a_checkpoint` in [test_input_log.py](../../tests/system/test_input_log.py).

## The other unseen inputs

Each can leave the service down until an operator revives it, and only with the input log.

| input | |
|---|---|
| `LSL`, which gives the processor's number | **Fixed.** Its bytes are sought as those of `RDRAND` are, and code that has the instruction counts as unread. Two bytes occur by chance: 47 to 100 times in six servers with their libraries. So a place without tables for unwinding is let pass. |
| `CPUID`, where it can't be trapped | **Fixed.** The same search found its bytes 40 to 99 times in each of the six, and the C library's loader has the instruction. So to count such code as unread would end the log's use on those machines, and would still let one of them replay another's log wrongly. Each is instead replaced by `CLTS`, which faults, and is answered from the image as a trapped one is. Bytes that can't be judged make the code unread, on such a machine only. They are sought after all draws, so that every machine finds the same draws. |
| `RDRAND` inside another instruction | Its bytes occur 2 to 10 times in five of the six. No compiler jumps there, and whether a program does can't be decided. |

**Tests.** `UnseenInput` in [libraries_test.cc](../../tests/guest/libraries_test.cc), and [site_judge_test.cc](../../src/io/launch/site_judge_test.cc). Those for `CPUID` make Linux refuse the trap, and one moves the guest to another processor. No machine that really lacks the trap has run them.
