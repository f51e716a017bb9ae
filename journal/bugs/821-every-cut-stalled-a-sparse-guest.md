# Bug 821: every cut stalled a guest with many page tables

Its bound has been replaced by [the third fix of bug 168](168-a-write-without-a-fault-escaped-tracking.md), which reads all tables again, and more cheaply.

Found by: a tester, who tried to break [the second fix of bug 168](168-a-write-without-a-fault-escaped-tracking.md).

**How it showed.** An idle server with 10,000 sleeping threads took 171 ms for each answer, and 3 before. On four cores it gave none in 30 s while it started them. A sparse table of 117 MiB did the like.

**Cause.** Each cut read every core's page table for each 2 MiB that has a page. That had been timed only for dense memory, at 0.9 µs a table. A nearly empty one took 17.

| option | |
|---|---|
| Don't look at holes a second time. | Done, but the cost still grows without a bound. |
| Read the cores' tables at once, on several threads. | Not kept. It does nothing for one core. |
| **Read at most 2,560 tables at a cut, and patrol a larger guest as before.** | Chosen. That covers the main load's 4 GiB on one core. |

So bug 168 is open again for larger guests. It takes a privileged program's write and a failure just after it, where this bug took only plain use.

**Test.** `test_such_a_guests_cuts_do_not_wait_for_its_page_tables` in [test_missed_writes.py](../../tests/system/test_missed_writes.py).
