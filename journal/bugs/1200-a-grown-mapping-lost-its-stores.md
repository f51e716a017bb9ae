# Bug 1200: a grown mapping lost its stores

Found by outside testing. On two cores, after a deploy, a server mapped the first MiB of its file and grew that by `mremap`. The call succeeded, and so did its stores and `msync`. None reached the file.

## The two causes

**An error was dropped.** `grow_file_mapping` ignored the result of `protect_memory`. The new mapping was on record as `PROT_NONE`, so the file never read from it, but its memory was writable.
To pass the error on was not enough: by then the old mapping had gone, where Linux keeps it. So the old addresses are now kept until the new mapping has its protection, and are filled again if that fails.

**The call should not have failed.** What the last build had left mapped counted as a second mapping of those bytes, which several cores refuse. `mmap` had a special case for that, and `mremap` and `mprotect` had none.
One rule replaces it: nothing is stored through an unclaimed mapping, so it is nobody's alias, and it goes when another mapping of its bytes becomes writable. `protect_mapping` does that for all three calls.

## The other dropped errors

The runtime reports failure as a negative `long`. A copy of `src/guest` with `[[nodiscard]]` on every function that returns `long`, `bool` or an optional showed each result that is ignored. Most can't fail, or are no errors. These could:

| call | what the server was told | what had happened |
|---|---|---|
| `mremap` that shrinks, at the limit of protected ranges | success | The tail was still mapped. |
| `mremap` that grows protected memory, at that limit | success | The memory had become writable. |
| `munmap` of over 8 MiB, at that limit | `ENOMEM` | A part had been cut off from its file, and took stores that went nowhere. |
| `madvise(MADV_DONTNEED)` of one of the machine's files that can't be read | success | The private changes were still there. |
| `listen` with no free port | by chance | It had no port. |
| `open` of `/etc/hosts`, `/etc/resolv.conf` or a made-up report, with no addresses left | success | The text was cut short, or the machine's own. |
| a long listing whose folder can't seek | success | It began again. |

The attribute now stays on each function in a header that can fail, so the compiler refuses the next one. It is left off the calls that only the dispatcher makes, and off most functions of one file.
A check by `clang-query` would need no attribute, but parses every file once more at each run of the gate.

## The model

`mappings_test` makes seeded calls on two files and a stored memfd: `mmap`, `munmap`, `mremap`, `mprotect`, `madvise`, `ftruncate`, writes, stores and deploys, on one core, on two, and on a number that changes with each deploy.
After each step it reads every mapping and file, and it predicts each refusal. With the old runtime, all three shapes that use two cores fail at the first seed.

My first model had private mappings follow stores through shared ones, as Linux's do. That is a stated difference, which POSIX allows, so the model now leaves those words unread.
