# Bug 68: a resync trickles behind its primary's own queue

Found by: outside testing.

**How it shows.** On machines that carry 165,000 packets a second, at the main load, 128 MiB take half a minute to copy.

**Cause.** A lone primary needs more packets than either machine of a pair. So a queue of 12 ms stands until a backup has joined, and throttles the resync that would end it.

**Open.**

**Test.** `ThrottledResync.DoesNotTrickleForAsLongAsAShortQueueStands` in [image_sender_test.cc](../src/protocol/checkpoint/image_sender_test.cc), which is expected to fail.
