# Several small calls differ from Linux in silence

**How it showed.** Two testers ran some thousands of calls in a guest and on Linux. `open` with `O_CREAT` made a file through a link whose target ends in a slash, and gave the wrong error for `O_DIRECTORY | O_NOFOLLOW` on a link.

**The cause.** Only the path as it was given was looked at for a last slash, and two checks were in the wrong order.

**The fix.** The walk says whether the last link's target had one.

**The others** were mended later.

| difference | now |
|---|---|
| `/dev/stdout` led to the log even after `dup2`. | It opens whatever the descriptor is. |
| Stores through a shared mapping changed the file's time only when it was unmapped. | `msync` changes it too, which is all that POSIX asks. It does so even if nothing was stored, since to find that out would take a comparison of the whole mapping. |
| They then overwrote a time that `utimes` had set since. | That call first takes them into the file. |
| `FIONREAD` on a pipe's writing end gave 0, and `epoll` accepted `/dev/null`. | As on Linux. |
| Two sockets could bind one loopback port, and a new folder didn't inherit the setgid bit. | Other changes had mended both. |

**The tests.** `check_links_to_folders` in `tests/guest/file_checks.cc`, and [small_differences.cc](../../tests/guest/small_differences.cc), in a guest and on Linux.

Found by: testers of this round.
