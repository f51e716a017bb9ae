# A server that was built for AVX-512 gave wrong sums

**How it showed.** A server compiled for its own processor gave wrong answers under the default, `guest.processor = "portable"`, with no fault and no
refusal.

**The cause.** At a trapped call or a preemption the runtime saved only the registers that CPUID had shown. Such a server never asks CPUID.

**The fix.** [entry.S](../../src/guest/core/entry.S) saves all that the machine has. The wide registers go in an area of their own, which a machine that
lacks them skips, so an image can still move to a poorer machine.

**The cost.** A second XSAVE and XRSTOR for each trapped call, on machines with AVX-512. The short cuts for busy calls have none. Frames have another
layout, which only twins of one build share.

**The test.** `Processor.RegistersThatAGuestWasNotShownKeepTheirValuesToo`, which uses the widest registers that the machine has, and says which. It
was seen to fail on an AMD EPYC with AVX-512. No machine with APX, or without AVX-512, was at hand.

Found by: outside testing.
