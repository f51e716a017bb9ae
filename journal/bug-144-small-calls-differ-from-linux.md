# Several small calls differ from Linux in silence

**How it showed.** Two testers ran some thousands of calls in a guest and on Linux. `open` with `O_CREAT` made a file through a link whose target ends in a slash, and gave the wrong error for `O_DIRECTORY | O_NOFOLLOW` on a link.

**The cause.** Only the path as it was given was looked at for a last slash, and two checks were in the wrong order.

**The fix.** The walk says whether the last link's target had one.

**Open, and not tried.** Stores through a shared mapping change the file's time only when it is unmapped, and then overwrite one that `utimes` has set since. `/dev/stdout` leads to the log even after `dup2`. Two sockets can bind one loopback port.
`FIONREAD` on a pipe's writing end gives 0. A new folder doesn't inherit the setgid bit. `epoll` accepts `/dev/null`. `InAFolder.SomeSmallCallsDoAsOnLinux` is expected to fail.

**The test.** `check_links_to_folders` in `tests/guest/file_checks.cc`.

Found by: testers of this round.
