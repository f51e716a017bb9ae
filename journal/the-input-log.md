# The input log

**The problem.** With storage, each answer waited for a checkpoint on two disks. That gives up what comparing won: [even with overlapping checkpoints](checkpoints-for-the-disks-overlap.md), p99 was over its target of 5 ms.

The other design syncs the input, and replays it after a power cut. But two twins that agree don't prove that a third will. A replay that can't repeat what clients were told has lost that.

## Both designs, measured

**The log doesn't pay yet, and neither design meets the target.** This is `./run bench stored --seconds 6 --storage MODE` at d97f58a1, on an idle machine with 32 cores: the main load, 2 ms apart. Each row is one lab. No run had a compaction.

| mode | runs | p50, ms | p99, ms | bytes written for each request |
|---|---|---|---|---|
| `none` | 3 | 1.5 | 2.1 to 2.4 | 0 |
| `checkpoint` | 2 | 4.4 to 4.5 | 7.5 to 7.7 | 422 |
| `log` | 1 | 4.0 | 8.4 | 885 |
| `log`, with `storage.checkpoint_every_ms = 500` | 1 | 3.4 | 9.2 | 832 |
| `checkpoint`, with `--disk-sync 1` | 2 | 7.3 to 7.6 | 13.9 to 14.2 | 425 |
| `log`, with `--disk-sync 1` | 1 | 8.3 | 18.7 | 875 |

The log's p50 was to be at most 0.5 ms and one sync over that of `none`. It is 2.4 ms over, and [a sync takes about 1 ms](checkpoints-for-the-disks-overlap.md), so that is missed too. `--disk-sync 1` added 4.4 ms, as if an answer then waited for four syncs.

**The store's own syncs stand in the ring's way.** Checkpoints go on beside the log, and a lab's drive serves one request at a time. Commit `de6124e6` times both, and has switches.
These are single runs on a crowded machine, at 20,000 requests a second. `--disk-sync 10` makes them a count of flushes, and no measure of speed.

| the store | its syncs a second | a sync of the ring, p50 / p99, ms | clients, p50 / p99, ms |
|---|---|---|---|
| as it is | 27 | 15–16 / 29–35 | 36 / 87 |
| writes nothing, which is only a bound | 0 | 11 / 17 | 22 / 36 |
| writes in small pieces, and rests 100 ms before each sync | 6 | 11 / 32–36 | 25 / 285 |

Alone, the ring costs an answer under two flushes: the one under way, and its own. The last row's tail is probably output that needed a checkpoint.
So the next thing to build is a store that, beside the log, writes as it goes, lets the ring's flushes carry that, and syncs at once only when output waits for it.

## What a miscompare does

The main load draws from RDRAND in 60 requests a second, so this decides both the speed and the risk. None of the first three was built.

| | |
|---|---|
| Only the connection that differed waits for a checkpoint on disk | Unsound. The checkpoint copies the primary's random value into the twin. From then on the twins agree on answers that depend on it, and no replay from the older checkpoint can. |
| Install the checkpoint only once it is on disk | The twin would have to stand still for that long, or go back in time. |
| Use the log only if the server's code has no RDRAND or RDTSC | The C library's loader has RDTSC, libstdc++ and OpenSSL have RDRAND, and so does the authorizer. |
| All output waits for a checkpoint on disk | Sound, and kept for `storage.log_unread_code`. At the main load it would hold a large share of all answers, so p99 would be that of checkpoints. |
| **See the draws, and log them** | **Chosen.** The replay is then the primary's own run, and a miscompare needs nothing of the disks. |

To agree on the draws, as on `getrandom`, would have been simpler than to log them. But the server has asked for the processor's generator, and the job says that those answers truly differ.

## Seeing the draws

Linux can make RDTSC fault, in any code. No setting makes RDRAND trap outside a hypervisor. So the runtime looks for the opcodes' bytes in the code that the server starts with, and finds each one's function by the tables for unwinding.
The host decodes that function, since most such bytes lie inside other instructions. Each true one then has one byte changed, which makes it a privileged instruction of the same length. Its fault does the draw.
If any place can't be judged, or the server later makes memory executable, the guest says that it may draw unseen, and by default the log is then not used.

Looks at the machine's files are noted in `kernel()`, by the call's number, so that new code can't forget to. A preemption, several cores and memory near its limit each leave the batch out of the log too.

## Other choices

- **A gap is the only special case.** Whatever can't be logged, a full ring and a failed write included, is just left out. Output then waits for checkpoints, which never stop. So the record, the disks' health and the striking of a disk know nothing of the log.
- **The log has the output's bytes, and no digest.** An answer is about as short as a digest, twins cut their segments differently, and bytes need no bound against chosen input.
- **The primary logs its own output before it has been compared,** or each answer would cost another round trip. So with unseen draws its log may end in an answer that never left, and that no replay matches. The backup logs only what it has compared, and its disk takes its turn after eight tries.
- **The ring is written whole beforehand,** since [a sync after an append costs twice as much](checkpoints-for-the-disks-overlap.md).
- **A try is undone from the shadow,** so it costs only the pages that the replay wrote, and no load. There is no last try.

## The risk that is left

Say that a server draws unseen, independently each time, and that a replay gives the logged output with the chance *q*. The log was used only if the twins agreed on all of it.
So the chance that a cut finds such a log, and that *K* tries then fail, is the sum over all outputs of *q*²(1 − *q*)^*K*. That is at most the greatest *q*(1 − *q*)^*K*, which is under 1 / (e *K*), whatever the server does.
That is one cut in 2,700 for a thousand tries. It includes a server that flags 1% of payments by an unseen RDRAND, whose twins also differ so often that the log is not used at all.

The bound needs chance that is the same in each try. The first version replaced RDTSC as it does RDRAND, and used the log beside unread code too. A reviewer ran these against it:

| the server | cuts | lost |
|---|---|---|
| flags 1% of payments by RDRAND, and uses RDTSC | 351 | 0 |
| the same at 0.25%, 2 ms apart | 339 | 0 |
| flags 1% from generated code | 334 | 0 |
| flags 0.2% from generated code, and shows whole draws later. The worst replay matched in try 139 | 346 | 0 |
| shows the high bits of RDTSC, from generated code | 1 | 1 |

Twins agree on those bits, and no later replay does. So RDTSC now faults wherever it is, and unread code needs a setting. That server then came back from 12 of 12 cuts with the setting, and as many without it. The thousand have not been repeated.
[What is left under the default](bugs/346-a-replay-reads-another-time-in-the-kernels-page.md#the-other-unseen-inputs) is code that hides RDRAND inside another instruction, or that asks which processor it is on by an untrapped `CPUID`.
That can leave the service down, with a note. It gives no wrong answer unasked.

## The rules in 0.3.0

| answers wait for a checkpoint | |
|---|---|
| always | with the runtime of an earlier release, with several cores, in periodic mode, with `inject = "all"`, and once the server has *unread code* or has read the kernel's `vvar` page |
| meanwhile | while a replica is alone, one disk doesn't count, a deploy is under way, or over 1 answer in 100 differs |
| once | after a change of `outbound.allow` or the MTU, and after the server has used one of the machine's files, sent a datagram, been preempted or signalled, asked for memory near its limit, or made a call that works through many MiB |

**`RDRAND`, `RDSEED`, `RDPID`, `RDTSC` and `RDTSCP` are logged.** Each then costs a fault, of some microseconds. Beyond 255 in one batch, answers wait for a checkpoint.
To see the first three, Abreast reads the code that the server starts with. On a machine without `cpuid_fault` it finds each `CPUID` so too, and answers that from the image. Code is *unread* if it comes later, by `dlopen`, `execve` or a JIT, if it has those instructions' bytes and no tables for unwinding, or if it has `LSL`. Where Linux has sealed the `vvar` page, all code counts as unread.

A replay goes by the `outbound.allow`, the MTU and the injection of its checkpoint, so those may change while the service is down. It may run a hundred times slower than the server did.

**A replay that differs is never served unasked.** It is undone and tried again without end. After eight tries the other disk gets its turn too, and the note in `abreast status` says so.
`abreast restore-record --revive` then serves one replay as it comes out, with every connection reset: each request of the last moments has been done, but perhaps with another outcome than its client was told. If the server crashes in that replay, the next stops short of the fatal batch, and the log says so.

**The risk that is left** is such an outage. It takes something unseen that changes an answer: code that jumps into the middle of an instruction to reach `RDRAND`, or that learns its processor's number by `LSL` in code without tables for unwinding.

`storage.log_unread_code = true` uses the log in spite of unread code. All answers then wait for a checkpoint after each one that differs. If `RDRAND` in that code changes answers, a replay matches only by chance.
If chance is all that is unseen, at most one power cut in 2,700 needs over 1,000 tries. But the primary's disk alone may then not be enough.

`abreast save` waits for the next checkpoint. If the service was stopped before that checkpoint, `save` refuses until the service has been started again.
To go back to `checkpoint`, change one machine at a time while the service runs.
