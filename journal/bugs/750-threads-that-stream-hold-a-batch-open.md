# Bug 750: threads that stream hold a batch open

Found by: a tester, who read the code.

**How it showed.** On two cores, 120 clients each asked for a report of 50 ms that was written in ten rows. A bystander waited for up to 3.5 s.

**Cause.** [A thread that keeps answering](../a-thread-with-a-backlog-gives-way.md) may stay in the foreground for 100 ms. Each turn had that allowance afresh, so the batch lasted as long as all turns together.

**Fix.** All turns of one batch on one core share the allowance.

**Test.** `FinishABatchThoughManyThreadsWriteAsTheyCompute` in [cores_test.cc](../../tests/guest/cores_test.cc).

**In periodic mode** the same load cost a failover in 1 of 2 runs on four crowded cores. The threads count as runaways, and are held at a cut until all are done. They then answered too slowly to count as being at work.
Now any answer to another client shows that, for up to 10 s. The last test of `GuestAtWork` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc) holds it.

All output still waits for those 3 s of work. To count no thread as a runaway that has lately written was rejected: one that answers and then spins would be copied.
