# Work that waits beside these files

**All four have since been merged.**

Keepers passed the gate's run but for five causes, which were then fixed. Work that came after that run was not merged, since it could not be given another. It is in the history, as further parents of the merge "Keep later work in the history".
That merge changed no file, so a plain merge brings nothing back. Cherry-pick each parent's own commits, in this order. Each has journal entries that say what has run.

| parent | what it has | tested |
|---|---|---|
| second | Fixes for most of the known losses and wrong answers, for bugs 681 and 1300, and for the tests that [a review](a-review-of-the-keepers-tests.md) found less strict. Its known issues say what is left: short reverts of a virtual machine, and files of over 256 MiB. Its fix of replaced files is here already, but for a test in `src/protocol` | Each part's own tests, and not together |
| third | Two causes of stalls over 2 s at the main load | Timed, but never simulated |
| fourth | `execve`, scripts and static programs | Its own tests, of which two fail |
| fifth | `fork`, shared memory and descriptors that are passed, behind `guest.max_processes`. It lies on an earlier commit of the fourth | Its own tests, of which three failed |

## What the gate's run taught

- **Most trees fail a fresh seed or two.** Of five trees in a row, each did. Two were crashes, and were fixed. The rest were outages after three faults or more, or faults of the judge, and are kept as scripts of bugs 412, 1300, 1301, 1310 and 1311. Any change to `src/protocol` draws anew, so allow ten minutes for that.
- **A crowded machine hides bugs as well as making them.** [The wrong machine's recovery](the-machine-with-the-trial-recovers.md) showed only on a quiet one.
- **Reading and trying found most.** With the simulator's seeds passing, [a tester](a-test-of-keepers.md) found nine losses in half an hour, and two reviews found nine more.
