# A page that was freed twice counted twice

**How it showed.** Once, in CI: a server with a limit of 64 MiB got 65 blocks of 1 MiB, where it usually gets 61.

**Cause, by reading.** Before it refuses memory, the scavenger frees garbage, and it counted the pages that it punched. But the host reads each new hole, which fills it again, and one call visits a page up to three times.
After its first `free`, glibc takes such blocks from the break, so 30 MiB of garbage stay about while the server fills up. If the host goes through those holes just then, each call finds as much garbage as it needs.

About 900 fills on a crowded machine all gave 61, so the failure itself was not reproduced. The double count is, by a test whose stub fills a hole.

**Wrong guess.** That a backup lacks pages of zeros, and so counts less. After two resyncs it still gave 61.

**Fix.** The scavenger measures the image again after each pass, and only that grants the call.

**Test.** `APageThatIsFreedTwiceMakesRoomOnce` in [scavenger_test.cc](../tests/guest/scavenger_test.cc).
