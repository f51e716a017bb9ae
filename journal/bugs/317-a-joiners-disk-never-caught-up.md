# Bug 317: a joiner's disk never caught up with a guest that wrote much

**What happened.** In `./run audit power-compacting --seed 422790`, on a host with a load of over 100, the joiner entered the record within 10 s. Its disk counted only after 93 s, and after another cut not within 5 minutes.

**Cause.** A disk that doesn't count leaves checkpoints out until it is within 32 MiB. The guest was slowed to the primary's disk, at 200 MB/s, and the joiner's was no faster. Each spent two thirds of that on compactions, which never paused.

**A wrong guess.** We first blamed the journal's pace: it wrote one frame for each message that the receiver took, and a message can bring eight. That was a real limit, and is mended, but the trial failed again just as before. Only then did we read the disks' counters.

**Fix.** What a disk writes while it is behind owes its compaction nothing, up to half an image in each. To make the guest wait for that disk would have held all output for seconds.

**Afterwards** a shortened trial made nine cuts, of all eight kinds, at a load of 130. Nothing was lost, the service was back within 5.8 to 14.6 s, and the pair was protected within 15.6 to 25.5.
**It still failed P3,** in 52 checks of 8,997. The first had begun to wait 3.5 s before a cut, and one stall outside any outage lasted 4.4 s. See [bug 319](319-a-crowded-disk-misses-the-promised-times.md).

**Tests.** That trial, and for the pace `ADiskThatIsNotAwaitedCatchesUpThoughEachStepChangesMoreThanAFrame` in [store_test.cc](../../src/protocol/store/store_test.cc).
