# A small signal stack gets a stand-in

**The problem.** The closing check gave a server a stack of the classic `SIGSTKSZ`, 8,192 bytes, from `malloc`. After one signal, 112 of its 4,000 balances were wrong, on both twins alike. Earlier releases have the same fault.

| bytes of that stack | Linux, with AVX-512 | the runtime |
|---|---|---|
| before the handler runs | 2,913 | 5,761 |
| with the loader's binding of the handler's first call | 6,072 | 9,528 |

| option | verdict |
|---|---|
| Make the runtime's frames smaller | The vector state alone is 2,752 bytes, and it must suit any machine. Saving 1,400 would mend this server and not the next |
| Refuse a small stack with `ENOMEM` | Loud, but servers that run today would stop at their start, and each of Rust's threads would have a refused call |
| Run the handler on the thread's ordinary stack | Wrong for an overflow and for coroutines, which are the reasons to have another stack |
| Map a larger stack, and run the handler there | Chosen |

A thread that gives `sigaltstack` under 13 KiB gets 32 KiB among the server's own mappings, so `fork` copies it and `execve` drops it. It is unmapped when the thread ends. `sigaltstack` still reports the server's stack, since programs free what it reports.
The bound leaves a handler the 6.5 KiB that Linux leaves of 8,192 on a processor without AVX-512. glibc's own `SIGSTKSZ` on one with AVX-512, and Go's stacks, are above it, and are used as given.

**What the first version broke.** Some libraries begin each coroutine as a handler on its own stack. With stacks under 13 KiB they all got the one stand-in, and overwrote each other: the same check found that a quarter of an hour later. A fresh stand-in for each stack would leak, since nothing says when a coroutine ends. So once a handler has run there, another small stack is refused by name.

**What is left.** A larger stack has 3.5 KiB less room than on Linux, as it would on a processor with wider registers. A handler on a stand-in that compares its own address with the stack that it gave finds itself elsewhere.
