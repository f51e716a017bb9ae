# Bug 910: a restart resets no waiting client

Found by: outside testing.

**How it showed.** Redis clients in `BLPOP` or `SUBSCRIBE` got no RST, FIN or answer in the 25 s after `abreast restart` had succeeded, in 2 of 2 runs. After `restore`, connections that were newer than the archive hung likewise.

**Cause, by reading.** A restart drops the old guest with its table of connections, and only a revival sends resets. The test of restarts sends before it reads, which hid that.

**Not fixed,** and not yet tried. There is no test.
