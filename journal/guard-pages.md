# Guard pages

**The problem.** All that a server maps is carved from one real mapping, and `mprotect` did nothing. With threads that is
dangerous: a stack that overflows runs into the next one, and the checkpoint copies the damage.

**What was chosen.** The ranges that are not plainly readable and writable are a sorted list in the image, and are really
protected in the guest's own mapping. The machine keeps a copy of what it last told the kernel. After each park the two lists
are compared, which costs nothing while they are short, and only the differences are applied. The right to execute loaded code
was already carried in this way, and became one case of it.

Guard markers (`MADV_GUARD_INSTALL`) would not split the mapping, but Debian 12's kernel lacks them, and they can't make a page
read-only. They were not tried.

**The worry was write tracking,** which also works by taking away the right to write. It keeps a mark of its own on each page,
which `mprotect` leaves alone, and the host reads and restores through another mapping. To check that, a system test writes a
page only between protecting and unprotecting it, through checkpoints and two failovers, with whole images compared at each commit.
