# Bug 950: unmapping many scattered blocks stalled all clients

Found by: outside testing, of a try at the rest of [bug 39d](39d-pages-were-cleared-word-by-word.md).

**How it showed.** A server unmapped 28,000 scattered blocks, the newest first. Clients waited for 2.5 to 4.9 s, and for 0.3 before that change.

**Cause.** The protected ranges are a sorted array, and the change let it grow sevenfold. Each new gap moved all the later ones.

**Fix.** The change was undone, since it stalled a sound server to catch a touch of freed memory. To move the nearer end of the array would leave a quarter of the cost for a random order. A further try needs a tree.

**Test.** None of its own. The limit of 4,096 gaps is back, with its test that is expected to fail.
