# Patching the stores that fault

## The problem

A purchase changes one card among millions, so nearly every request writes a page that is write-protected. The guest pays for the fault, and then for protecting the page again.
The image's thread then compares 4 KiB to find one line. A prototype outside Abreast had cut an update's 1.9 µs to 0.35, by copying each faulting function and having its stores note their addresses.
It left ten things unhandled, and its copies would have been part of the image, since return addresses into them reach the stack.

## The design

Nothing of a patch is ever in the image. One instruction becomes a jump to a trampoline, which notes the address, makes that one store by way of a second mapping, and jumps back.
[The manual](../docs/architecture.md#patched-stores) follows it through the code.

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
