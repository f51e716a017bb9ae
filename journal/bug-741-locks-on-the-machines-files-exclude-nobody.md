# Bug 741: a lock on one of the machine's files excludes no other program

Found by: outside testing, by reading.

**How it shows.** The server is given a lock that another program holds. So SQLite, on a database outside a volume, can read half of that program's commit.

**Cause.** The server's locks are in its image, and the machine's kernel never hears of them.

**Open.** These were judged by reasoning, and none was built.

| option | |
|---|---|
| Refuse such locks by name. | SQLite could then open no database outside a volume, not even one that never changes. The manual says that it can. |
| Ask the kernel whether the lock is free. | A writer could still begin while the server reads. |
| Take the lock in each machine's kernel too. | The one to build. Each checkpoint must then bring the backup's real locks in line with the image, and a backup that is refused one must not count as protecting. |

Two neighbouring differences need no fix. A file that is overwritten in place can be read half and half on Linux too. And a file that is put on a primary's disk just before that machine dies is known to no survivor.

**Test.** `test_a_lock_that_another_program_holds_is_not_given_to_the_server` in [test_volumes.py](../tests/system/test_volumes.py) is expected to fail.
