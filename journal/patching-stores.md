# Patching the stores that fault

Patching has been off by default since [bug 670](bugs/670-node-copied-patched-code.md).

## The problem

A purchase changes one card among millions, so nearly every request writes a page that is write-protected. The guest pays for the fault, and then for protecting the page again.
The image's thread then compares 4 KiB to find one line. A prototype outside Abreast had cut an update's 1.9 µs to 0.35, by copying each faulting function and having its stores note their addresses.
It left ten things unhandled, and its copies would have been part of the image, since return addresses into them reach the stack.

## The design

Nothing of a patch is ever in the image. One instruction becomes a jump to a trampoline, which notes the address, makes that one store by way of a second mapping, and jumps back.
[The manual](../docs/internals/checkpoints.md#patched-stores) follows it through the code.

| what the prototype left open | what happens now |
|---|---|
| twins, a restart from the disk, a deploy | Each core patches its private copy of the code by its own faults. A trampoline saves registers outside the image, and never touches the server's stack. A new process starts unpatched and learns again. No patch is ordered during a deploy's trial. |
| a signal or a cut between a store and its note | The note comes first, and is published only when the core has left the server's code. Each real signal's handler first moves the thread to just before the store or just after it. A thread is suspended only by a call or by such a signal. |
| unwinding, jump tables | No code is copied but the store, and no other instruction changes. |
| a store across a line or a page | The note has its size. |
| the server's `mprotect` | A table closes the second mapping for each 2 MiB that has any protection. The store then goes by the first, and a handler sees the true address and instruction. |
| stores outside the image, and a full ring | They go by the first mapping too. So no note is ever lost, and nothing waits. |
| several cores | Each is a process with one thread, so no code changes under a running processor. |
| `rep movs`, generated code, `dlopen` | They fault as before. |

## Options that were not taken

These were judged by reasoning, and none was built.

- **Copying functions** runs a store at full speed. But twins would have to agree on their patches, and disks and deploys would have to carry them.
- **The GS base** would save the check of the address. But the runtime lets the server own GS, and a store in libc may point anywhere.
- **Moving the following instructions too,** to make room for a jump of five bytes, needs a proof that nothing jumps between them. Most stores have two to four bytes.
  So the jump borrows the following bytes as the top of its distance, and a page is mapped where that leads. If no such page can be mapped, the store goes on faulting.
- **Repeating each `mprotect` on the second mapping** would double the process's mappings, of which the guest may already use nearly all that Linux allows.
- **The runtime's own ring of notes** names 256 MiB, has one writer, and treats a lap as "everything was written". That is too much for a heap, so each core has another ring. Both feed the same lists of lines.

## What nearly went wrong

- glibc jumps over a `lock` prefix while it has one thread, so two instructions share bytes. No locked store is patched, nor one that could be locked and follows that byte.
- The runtime steps singly over a store that needs two mappings of one page. Moving that thread back to the store would loop for ever, so such steps run on to the trampoline's end.
- The runtime and its signal handlers call libc's `memcpy`, which may be patched. So code is written byte by byte, with signals blocked.
- A jump's distance may lie in the next store, which may be patched later. So the jumps before a store are lifted and laid again with it.

## Figures

`./run bench main --storage none --seconds 5 --cards 4194304 --connections 10000 --rate 150000`, with `checkpoint.patch_stores` off and on in turn, on 32 cores of an AMD EPYC that ran nothing else.
The host stole 0.14 s at most. No answer was wrong, and the pair stayed protected. All three runs of each are shown.

| | off | on |
|---|---|---|
| the primary's faults a second | 108,054, 114,081, 114,123 | 10,066, 10,072, 10,202 |
| p50, ms | 0.72, 0.33, 0.35 | 0.27, 0.21, 0.19 |
| p99, ms | 5.8, 10.2, 11.4 | 1.19, 0.88, 0.88 |
| p99.9, ms | 20.1, 18.1, 18.2 | 2.8, 2.6, 4.2 |
| mean pause, ms | 0.81, 0.47, 0.53 | 0.24, 0.20, 0.20 |
| checkpoints | 301, 405, 430 | 552, 537, 558 |

A request makes 7.2 notes. The remaining faults were not traced. They come to about 90 for each checkpoint, so they may be the hot pages that each cut protects again.

The same at 250,000 requests/s, with 4 GiB of cards, for 4 s, on a less calm host. No answer was wrong. With patching off, every run failed the limit of 2 s on stalls.

| | off | on |
|---|---|---|
| p50, ms | 137, 459, 432 | 1.7, 1.9, 52 |
| p99, ms | 3,758, 4,463, 4,295 | 19.9, 8.2, 751 |
| mean pause, ms | 18.2, 24.5, 27.1 | 0.65, 1.03, 6.1 |
| stolen, s | 0.1, 3.6, 1.6 | 0.5, 0.0, 15.2 |

`tracking_cost 1048576 50` times the guest alone. On a crowded machine, a purchase took these µs of processor time, cold and then warm.

| | guest | levelling the shadow | faults |
|---|---|---|---|
| untracked, which is the floor | 2.3, 2.8 | | |
| faulting | 7.7, 7.7 | 1.5, 1.4 | 0.93 |
| patched | 3.6, 4.1 | 0.6, 0.7 | 0.03 |

The program takes 29 s. Its first runs had been ended after 22, which looked like a hang.

## What was changed before it became the default

- **A refused `mprotect` ended the guest,** and a security module that forbids writable code would have refused both twins. A core now goes without that patch. No such module was tried.
- **The rule for removing a patch saw only a store that stays on one page.** It missed an interpreter's reference counts, which hop among a few hot pages. It also missed a `memcpy` to memory outside the alias, which pays for the trampoline and makes no note.
  Each trampoline now counts its runs, and `PatchLedger` sets them against the faults that were saved.
- The host decodes the guest's bytes with its privileges, so `rewrite_store` has a fuzzer.

## What has been checked

- `store_rewriter_test` makes 20,000 random instructions. It steps through each that is accepted, on the processor, as it is and rewritten. It compares general registers, flags, memory and the note, and tries the way out from after every instruction of the trampoline.
- `patched_stores_test.cc` follows a real guest line by line, and compares its whole image at each cut: with `mprotect`, aliased mappings, freed memory, preempted threads, two cores, a full ring, and images exchanged with an unpatched twin.
- `test_patched_stores.py` patches each store at its first fault, and compares whole images through two failovers, a dropped backup and their rejoins. It does so for the authorizer on one core and on two, memcached, Redis, nginx, HAProxy, Java, Node and Python.
  Node and Python have storage, and a power cut. So has a third authorizer, after a rollback and a deploy. No image differed.
- Once, all 373 tests of `tests/guest` ran beside a thread that protected every guest over and over, and patched whatever faulted: 5,999 orders and 8 million notes. All passed but one, which ran out of its time. That one takes 11 s unpatched, and passed alone in 15.
- Once, 184 system tests ran with patching on, and one failed. After five power cuts in 25 s, two clients had got nothing for 30 s. Their timers' doubling fits each repeat into the next outage, though no capture proves that.

Three bugs were planted, to see whether these tests can fail.

| the host ignores | caught by |
|---|---|
| the second line of a store that straddles two | 15 of the 16 tests in `patched_stores_test.cc` |
| the notes of one page in 64 | seven of eight labs. memcached's 1,000 keys took too few pages, so it now has 20,000. |
| the notes of the fourth patch | neither those 16 nor two labs. Probably other stores note the same lines. |

## What is left

1. The fault log records each instruction too, so it holds a third fewer faults. That cost was not measured.
2. The status doesn't say which stores the guest refused, or found no landing for. Only code that runs after a core's `begin_noting()` and before its `end_noting()` may note, so any new way to run a thread must call both.
3. `/proc/self/maps` shows the second mapping and the landings, and a server that reads its own code sees the jumps. Either could make twins differ, which costs a checkpoint. Code that overlaps its instructions on purpose would break.
