# A read from FUSE could escape the checkpoint, and two more ways for files to differ

> Replaced by [one owner for each path](../one-owner-for-each-path.md), as far as bind mounts go.

**How it showed.** All three were read in the code.

1. `pread` from FUSE or 9p may fill the server's buffer without a fault that the host logs. This was not shown, for lack of such a file system.

2. A file that a bind mount gives a second path is two files: a write by one path doesn't show by the other. This was shown.

3. A page of a private mapping that was stored to with the bytes that it had still follows writes to its file. On Linux it no longer does. This was
shown.

**The cause.** The kernel wrote straight to the image. The image knows a file by its path, and looks for other paths only if the file has several
links. A private page is taken to be the server's own only if it differs from the file.

**The fix.** For the first, the kernel reads into a block of the machine's, and the runtime copies from there. So it can't happen on any file system.

For the second, each machine reads its table of mounts, and again when that changes. A path that the image doesn't
know is looked up by its other paths too, and the first that the server used stays the one by which the image knows it. To turn every path into its
mount's source would be simpler, but the next machine may have another source.

For the third, a private mapping [can't be written at first](../../src/guest/filesystem/own_pages.h), and the fault of the first store marks the page as the
server's own. Pages that lie apart take a protected range each, so after 2,048 all are protected again, and the marks stay. The loader's mappings of
libraries are not watched, nor any that is made when half of the protected ranges are in use: those are still compared.

**The cost.** One more copy of what is read from the disk, and one `poll` for each path. A fault for each page of a private mapping that is stored to,
and more if its stores are scattered over thousands of pages. On several cores each such fault interrupts the other threads.

**The test.** The two of `BindMount`, and `InAFolder.APrivatePageThatWasStoredToNoLongerFollowsItsFile`, on one core, on three, and on bare Linux.

Found by: outside testing.
