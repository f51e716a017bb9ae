# A reset of one of the link's idle connections went unnoticed

**How it showed.** The status said `protected` after one of the image's parallel connections had been reset. The backup would have been lost at the next large checkpoint.

**Cause.** Those connections carry only large deltas, and nobody looked at them in between.

**Fix.** The sender asks the kernel about all of its connections every 20 ms. The receiver doesn't, since it must live to install a checkpoint that it has confirmed.

**Cost.** One system call every 20 ms.

**Test.** `test_an_idle_connection_of_the_link_that_is_reset_is_noticed` in [`test_sick_machines.py`](../../tests/system/test_sick_machines.py).

Found by: a tester of this round.
