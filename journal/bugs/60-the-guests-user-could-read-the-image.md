# Any process of the guest's user could read the image

**How it showed.** An unprivileged process of `nobody` killed the backup's guest, opened the next one's image through `/proc/PID/fd`, and later read a card number from it.

**Cause.** `execve` makes a process dumpable, and the runtime undid that only after the loader had run.

**Fix.** Passing the image later would not have done: in the same moment a stranger could open `/proc/PID/mem` or attach with `ptrace`, and both last. Linux refuses all of those to a process that lacks one of its target's capabilities. So the guest is started with one ambient capability, `CAP_KILL`, and each of its cores drops that as soon as it is not dumpable, before any initializer of the server's.

**Cost.** The loader, and libraries' IFUNC resolvers, run with that capability. A host that lacks it, as an unprivileged `abreast doctor` does, starts its guest as before.

**Test.** `Launch.NoOtherProcessOfTheGuestsUserGetsAtItEvenWhileItIsBeingLoaded`, which holds the loader up on a FIFO.

Found by: outside testing.
