# Pairing processors that are not alike

**Problem.** Pairing compared a hash of glibc's view of the processor, and said only that they differed. The first rented
machines that we tried were AMD, and the one that built for them was Intel, so a fleet that grows over years will be mixed.
The hash also missed three things: libraries that ask the processor themselves; the vector registers that a trapped call
saves into the image, which `XRSTOR` refuses on a machine without AVX-512; and that Intel and AMD keep AVX-512 at
different places in that save.

**What made it simple.** A checkpoint copies everything, the loader's relocations included. So a joiner's own first
choices are overwritten, and it needs no masking at launch. It need only *have* what the primary's guest was shown, and
never show more afterwards.

**Options.** These were reasoned about, not measured.

| | |
|---|---|
| Agree on a common set through etcd before the service starts | Spares that are bought later are not there to be asked. |
| glibc's tunables and `OPENSSL_ia32cap` alone | libsodium, libgcc and any `CPUID` in the server see through them. |
| Trace the guest with `ptrace` from its first instruction | Catches the loader too, but the host would have to step each new guest through its start. |
| **Trap `CPUID` from the runtime's start, tunables for the loader, and a portable set by default** | Chosen. |

The set in use is a variable in the image, so it passes through any number of failovers. Where masking is incomplete (no
trap, or a library with resolvers of its own) the set grows to all that the machine has. That refuses some pairs that
would have worked, and in return no guest dies of an illegal instruction after a takeover. The save's mask follows the set,
and AVX-512 is saved in the compact form, which is the same for both makers.

**Not done.** `XGETBV` can't be trapped, so `CPUID` claims a save area of 16 KiB, more than any machine writes. A resolver
that one library exports and only another calls is not noticed. Unlike processors were tested by hiding features on one
machine: all of the rented ones turned out alike, so no image has yet gone from Intel to AMD.
