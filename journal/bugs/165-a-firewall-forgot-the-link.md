# Bug 165: a firewall forgot the link's idle connections

Found by: outside testing.

**How it showed.** A stateful firewall between the machines forgot the four connections that carry only large checkpoints. The status said `protected`, and the next large checkpoint cost the backup.

**Cause.** Nothing passed on them in between, so nothing kept them alive and nothing showed that they were dead.

**Fix.** Every connection of a link has the kernel's keepalive, each second. That alone would leave `protected` vouching for a path that had failed in some other way, since the kernel gives up only after ten minutes.
A shorter patience would end links that the replicas mean to wait for. So [the sender compares the connections](../../src/io/link/idle_watch.h): if one's probes go unanswered for about 5 s while another is answered, the link is given up and made anew.

**Cost.** Four small packets a second on each idle connection, and up to ten system calls twice a second.

**Left.** A spare's feed has the keepalives, but not the comparison.

**Test.** `LinksFirewall` in [test_middleboxes.py](../../tests/system/test_middleboxes.py).
