# Bug 147: under a light load, a crawling primary stays

Found by: a tester of this round.

**How it shows.** At 2,000 requests/s the primary's guest ran for a twentieth of each 50 ms, for 4 s. In four tries of four it stayed, the status said `protected`, and clients waited for up to 0.15 s. No answer was wrong.
At 20,000 requests/s it yielded in three of three.

**Cause.** By reading: only a delay beyond `lag_limit_ms` counts against a primary. Each stop is shorter than that, and the guest finishes all that has come before the next.

No fix was tried. One would have to judge by the twins' shares of busy time alone, and must not swap the roles of a sound pair on a busy host, where those differ too.

**Test.** `AlsoUnderALightLoad` in [controller_test.cc](../../src/protocol/flow/controller_test.cc) is expected to fail.
