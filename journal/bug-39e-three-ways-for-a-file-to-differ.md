# A read from FUSE could escape the checkpoint, and two more ways for files to differ

**How it showed.** All three were read in the code.

1. `pread` from FUSE or 9p may fill the server's buffer without a fault that the host logs. This was not shown, for lack of such a file system.

2. A file that a bind mount gives a second path is two files: a write by one path doesn't show by the other. This was shown.

3. A page of a private mapping that was stored to with the bytes that it had still follows writes to its file. On Linux it no longer does. This was
shown.

**The cause.** The kernel wrote straight to the image. The image knows a file by its path, and looks for other paths only if the file has several
links. A private page is taken to be the server's own only if it differs from the file.

**The fix.** For the first, the kernel reads into a block of the machine's, and the runtime copies from there. So it can't happen on any file system.

The other two are open. Finding a file by its number would mend only files that exist, on the machine that numbered them, and not names that the
server makes in such a folder. To know of a store that changes nothing would take a fault for each page of each private mapping, and a protected range
for each, of which there are only 24,576. POSIX leaves that case open.

**The cost.** One more copy of what is read from the disk.

**The test.** For the open two, `Files.AFileThatABindMountShowsTwiceIsOneFile` and `InAFolder.APrivatePageThatWasStoredToNoLongerFollowsItsFile`, which
are expected to fail.

Found by: outside testing.
