# Bug 750: threads that stream hold a batch open

Found by: a tester, who read the code.

**How it showed.** On two cores, 120 clients each asked for a report of 50 ms that was written in ten rows. A bystander waited for up to 3.5 s.

**Cause.** [A thread that keeps answering](a-thread-with-a-backlog-gives-way.md) may stay in the foreground for 100 ms. Each turn had that allowance afresh, so the batch lasted as long as all turns together.

**Fix.** All turns of one batch on one core share the allowance.

**Test.** `FinishABatchThoughManyThreadsWriteAsTheyCompute` in [cores_test.cc](../tests/guest/cores_test.cc).
