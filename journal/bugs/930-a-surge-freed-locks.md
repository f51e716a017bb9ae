# Bug 930: a surge of requests freed a sound machine's locks

Found by: outside testing.

**How it showed.** With no fault, 3,000 clients sent a request each, which took the server 1.7 s. A second program then got a lock that another still held.

**Cause, fix and test** are those of [bug 929](929-a-crash-trial-freed-locks.md). Here the signs of life waited behind the clients' backlog.
