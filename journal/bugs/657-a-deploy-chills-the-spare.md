# Bug 657: a deploy chilled the spare

**Found by** outside testing.

**How it showed.** A failure just after a deploy was answered alone, beside a spare.

**Cause.** Only the backup was given the new build beforehand. The spare fetched it afterwards, and could not join meanwhile.

**Fix.** The backup passes the `ReleaseOffer` on by the feed, and answers the primary only once the spare has a guest of the new build parked. The spare stays fed, and can join with the old build all that time.
A spare that can't load the build makes the deploy fail before any client waits. One that dies is waited for until it no longer counts.

Ending the feed, and naming the next build in a new `FeedOffer`, would have needed no messages during a feed. But the spare would be cold while it compared its pages again, and could not say when it was ready.
Both machines fetching at once would be quicker, but the primary serves one at a time, and the other would give up after 3 s.

**Cost.** The command takes one more fetch, during which no client waits. Beside a spare of 0.1.0, which hangs up at the offer, a deploy is refused.

**Test.** `test_the_spare_has_the_new_build_as_soon_as_the_pair`, in [test_deploy.py](../../tests/system/test_deploy.py). The simulator checks it at each trial, and catches the planted bug `spare_not_awaited`.
