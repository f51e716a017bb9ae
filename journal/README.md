# The journal

One file for each key decision: the problem, what was tried, the numbers, and what went wrong.

| | |
|---|---|
| **The protocol** | [comparing streams](comparing-streams.md), [offsets](offsets-from-the-incarnation.md), [the cut](cut-as-a-marked-batch.md), [votes and the arbiter](the-second-vote.md), [dialling out](dialling-out.md), [switching over](switching-over.md), [a timer that remembers](a-timer-that-remembers.md) |
| **The guest** | [a process as an image](a-process-as-an-image.md), [driving lwIP](driving-lwip.md), [entropy and TLS](entropy-that-never-repeats.md), [threads](threads-that-take-turns.md), [their stacks](a-stack-for-each-threads-calls.md), [hangs](a-hang-that-finishes-batches.md), [guard pages](guard-pages.md), [files](files-in-the-image.md), [fatal refusals](which-refusals-are-fatal.md) |
| **I/O and tools** | [HTTP](http-beside-the-main-loop.md), [link, port and etcd](link-packet-port-and-etcd-client.md), [the lab's network](the-labs-network.md), [checking every answer](checking-every-answer-as-it-comes.md) |
| **Fleets** | [claiming places](claiming-places.md), [fifty pairs, and a thousand](a-thousand-pairs.md) |
| **Evidence** | [simulator](simulator.md), [model](spin-model.md), [fault tests](fault-tests.md), [fuzzing](fuzzing.md), [independent review](independent-review.md), [reading the runtime whole](reading-the-runtime-whole.md) |
| **Speed** | [the baseline](baseline.md), [finding dirty pages](finding-dirty-pages.md), [checkpoint spacing](checkpoint-spacing.md), [heavy dirtying](heavy-dirtying.md), [sweeps](sweeps.md), [lanes](lanes.md), [overload](overload.md), [a backup that skips](a-backup-that-skips.md), [joining under load](joining-under-load.md), [a cheaper request](a-cheaper-request.md) |
| **Separate machines** | [an overlay](an-overlay-for-routed-networks.md), [unlike processors](unlike-processors.md), [gathering input](gathering-input.md), [sending words](sending-words-not-lines.md), [a primary that can't hear](a-primary-that-cannot-hear.md), [pacing a release](pacing-a-release.md), [a copy that gives way](a-copy-that-gives-way.md), [a lock](a-lock-that-silenced-the-primary.md), [a full network](when-the-network-is-full.md) |
| **Operating** | [running under systemd](running-under-systemd.md), [is the state really lost?](is-the-state-really-lost.md), [a long period](a-long-period.md) |
