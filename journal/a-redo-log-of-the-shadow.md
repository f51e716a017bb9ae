# A redo log of the shadow

**The problem.** A power cut erased the state ([bug 81](bugs/81-the-state-is-lost-with-its-last-copy.md)), and a server's `fsync` saved nothing. A disk has to take a checkpoint every few milliseconds, from a backup, from a lone primary and from a
spare's torn feed. It must stay within a few images, and never hold less than a whole state.

## Options

Only the last was built. The others were ruled out by reading and by arithmetic.

| | why not |
|---|---|
| Update an image file in place, with a write-ahead log | Each changed line rewrites and reseals a page, at a random place. The main load changes about 2.5 pages a request, which is 600 MB/s. |
| Log the link's deltas as they are | They hold differences, so they apply only once, and only to an exact base. That base needs a frozen image, and so a third copy in memory. Pages that cross as hashes are not in them at all. |
| Log the dirty pages of the live image | It needs no shadow, but writes 4 KiB for each 64 bytes, as the first does. |
| **Log the shadow's changed lines, as bytes** | Chosen. |

A line's bytes can be applied twice. So a base is read page by page from a shadow that goes on changing, among the commits, and a spare's feed is just a log that no commit has closed.
Sender and receiver both tell one [Sink](../src/protocol/checkpoint/sink.h) what they change. [The format](../docs/internals/store-format.md) has tags to spare for a log of inputs.

**The base is read on the image's thread.** The first design had the disk's thread read the shadow. That is wrong without a lock: a page read before a checkpoint's lines were copied could be appended after its commit, and undo them.
With a lock, a descheduled writer would hold up a cut. On the image's thread there is no race, and the simulator runs the same code. It costs that thread one copy of the image for each compaction, 256 KiB at a time.

**A lone primary runs the real sender, on a link that never speaks.** It must go on saving while it resyncs a joiner, and a tracker has only one reader. So with a sink the shadow follows the guest all the time, and the resync is sent from the shadow.
The price is that a lone primary now pays for tracking, and can't give up its shadow when memory is short.

## What went wrong

| | found by |
|---|---|
| The store grew to 6.3 images. The base advanced one step for each commit, and each commit's table took a padded frame of its own that nobody counted. Now a commit first pays for the base, two bytes for one, and has one frame. | the unit test of the bound |
| A disk that failed while it was being opened lost the first table of offsets, and later counted without it. | the simulator, 1 seed in 2,000 |
| A new service of 4 GiB wrote 18 GB before it was protected: the first base and the list of changed lines each wrote every page, and that began a compaction. | the main load, on a crowded machine |
| A guest that wrote faster than its disk never got a backup. The sink held the shadow nearly all the time, and the resync waited for it, though its first pass only reads. | the audit |
| A first checkpoint, which is the whole image, made its disk count as slow. | the first lab |
