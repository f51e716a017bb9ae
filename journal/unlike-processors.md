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

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Twins

Two guests are paired only if they have the same program and libraries, service address, `service.mss`
and address layout. Otherwise the newcomer stops, and names what differs, down to the library. The layout can
differ between versions of Linux. A machine whose files have been updated [starts its guest from copies of the old ones](../docs/operating.md#the-servers-program-and-libraries).
For that, `abreast` follows the loader with `ptrace` until the libraries are mapped. Where `ptrace` fails, as under `strace -f` or with `kernel.yama.ptrace_scope = 3`, `abreast` starts no guest, and says why: it could give no second machine the files.

The machines' processors need not be alike. Libraries choose their routines once, and the choice is part of the image, so a
machine can join if it has every feature that the running guest was shown.

- **A service starts `portable`:** it is shown only what Intel has had since Broadwell and AMD since Zen, so AVX2 and AES
  but not AVX-512. `guest.processor = "native"` shows more. A server built for one processor computes rightly either way, but only `native` keeps out a backup that couldn't run it.
  `guest.hidden_features` shows less.
- **A machine with more features is masked as it joins.** `CPUID` is trapped, and answered from the image.
- **A machine that lacks one is refused,** and prints the `hidden_features` that would let it in. A running guest can't
  unlearn a feature, so that setting takes a new start of the service.

Trapping needs `cpuid_fault` in `/proc/cpuinfo`. Without that flag, and for a program or library whose routines the loader
chooses (`target_clones`), only glibc and OpenSSL can be masked. Then all of the machine's features count as shown, but for
`hidden_features`, which are your word that nothing else uses them. [features.h](../src/guest/features.h) has the names.

The guest is not dumpable, so `abreast` needs `CAP_SYS_PTRACE` to follow its loader and track its writes, as well as `CAP_SETUID` and `CAP_SETGID`
to start it. Until the runtime has started, the guest has `CAP_KILL`, only because Linux then keeps its user's other processes out of it. The program and the runtime must be readable by the guest's user, though their folders need not be.
