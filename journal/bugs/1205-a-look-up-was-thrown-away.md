# Bug 1205: a slow look-up of etcd's name was thrown away

Found by: outside testing.

**How it showed.** With etcd's members named by DNS and the first name server silent, the service never came back from a power cut, though `curl` on the same machine reached etcd.

**Cause.** libc turns to the second name server after 5 s. libcurl's look-up belongs to one request, which is given 0.3 s, and its late answer was dropped. So every request began anew.

| option | |
|---|---|
| A longer timeout for connecting | A takeover would wait 5 s for a dead member. |
| Have libcurl keep addresses for ever | The first look-up still never ends, and a member that has moved is never found. |
| **Look names up apart from the requests** | Chosen. |

**Fix.** [`NameBook`](../../src/io/etcd/name_book.h) looks each name up on a thread, again every 10 s while it is in use, and keeps the last answer through any failure. A request waits for a first answer only as long as it may connect. A command waits for up to 12 s, once.

**Test.** `ALookUpOutlivesTheRequestThatBeganIt` in [etcd_test.cc](../../src/io/etcd/etcd_test.cc).
