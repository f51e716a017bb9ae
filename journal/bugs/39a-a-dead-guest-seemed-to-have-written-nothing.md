# A scan of a dead guest could succeed, and find nothing

**How it showed.** It was read in the code. If a guest died during a scan for written pages, and the kernel reported a whole scan that found none, the
checkpoint would have lacked pages. Linux 7.3 fails the scan, so it can't show there.

**The cause.** Only the scan's own result was looked at.

**The fix.** After a scan, one entry is read from the same `pagemap`. That gives nothing once the process's memory has gone, which is sooner than the
process can be waited for.

**The cost.** One call for each scan.

**The test.** `Scanning.ADeadGuestIsNotTakenToHaveWrittenNothing`, in which a wrapper of `ioctl` answers as such a kernel would.

Found by: outside testing.
