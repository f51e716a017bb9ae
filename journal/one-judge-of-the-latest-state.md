# One judge of the latest state

**The problem.** A recovery, `abreast save` and `abreast restore-record` each judged in their own way whether a disk had the latest state. Outside testing found five gaps between them: bugs 621, 622, 625, 636 and 325.

**The decision.** [`LatestState`](../src/protocol/membership/latest_state.h) takes all the evidence: etcd's record, the notices beside it, each member's own copy, and each machine's word. It says whether etcd is behind, and what is wrong with a disk.
A recovery and `save` ask it. `restore-record` goes by what recoveries testify.

| option | |
|---|---|
| `save` asks the running replica | Not built. The command must work after `abreast stop`. |
| Limit `storage.checkpoint_every_ms` to 200 | Not built. It would have hidden bugs 621, 632 and 633, and refused files that are valid today. |
| **One class without I/O, which each caller feeds** | Chosen. |

## What shows `save` that a disk is the latest

With seats, the notices in etcd are gone, and `save` took the floor from whichever machines answered. After `abreast stop` none does, so it saved a store that had been put back, without a word.
The same held after a power cut for a disk that had merely been late, while a keeper stood in. It now demands one of three things: a living replica, the floors that all replicas left at a stop, or the word of both other seats.

| where a stop leaves the floor | |
|---|---|
| In the stop's confirmation | Not built. Answers leave for 1.2 s after that is first written, so it would lag. |
| On the replica's own disk | Of no use: it would be put back together with the store. |
| **In etcd, as the replica's last act, with its incarnation** | Chosen. It is exact, and void once the record names another life. If etcd doesn't take it, `save` refuses. |

## A machine that can't serve says so

A recovery waits for the word of each machine of the record, since that may have a later state. Bugs 626 to 628 and 473 were machines that ran, but gave no word or a misleading one.

| its disk | it testifies |
|---|---|
| gives errors, or doesn't count and hangs | after 2 s, that it has nothing |
| counts, and hangs | the same after 20 s. It may only be slow, and may be all that shows the other disk to be old |
| the same, but either process has been a replica of this epoch, and so knows the floor | the same after 2 s. The 20 s had held up a return from a crash, for nothing |
| has the latest state, but hangs for 2 s on the promise, or etcd has been silent to its machine for as long | that it makes way. Once etcd is back, each machine waits 600 ms for the others to offer again |
| has the latest state, but three tries to load it have failed, a load has stood still for 20 s, or its replay is in doubt | that it makes way |

My first draft made way for any claim that stood still. But then an outage of etcd has the best disk give way to a worse one, and `--revive` can't see a state whose voter has died.

It goes on looking and trying, and a disk that answers late is heeded from then on. Safety doesn't rest on these times: the other disk still serves only if it is listed, and has all that its machine told etcd.
A dead disk is then the same as a wiped one, and so has [that limit](bugs/211-a-disk-that-has-lost-its-last-writes-can-serve.md).

**Power cuts with failed syncs.** 54 cuts with the input log, among 17 failed syncs, gave no wrong answer and no reset. But 6,796 requests went unanswered, and one connection was silent for 90 s.
That run left no capture. A like one, of 17 cuts with the service up for a fifth of the time, kept a connection waiting for 60 s, and `ss` showed why: half of the clients had doubled their timers seven times, to 27 s, since each repeat met another outage. All were answered once the cuts had ended.
Where the audit lets clients come back between cuts, [156 cuts left nothing unanswered](auditing-power-cuts.md#the-complaint-of-p5-and-failed-syncs). Two more runs ended without a verdict, when the injected fault made ext4 read-only.

## The outside cases, again

The 18 cases of disks, and two variants, ran in six rounds on three crowded cores, and in part of a seventh. The last four had the fixes of bugs 221, 378, 960 and 1020 to 1022, and **in the last three all 20 held.** The other rounds had three failures:

- Twice `hiccup-then-death-paused` ended in a client's timeout, after 18 and 74 s. Neither was traced. Both fit [what was found earlier](a-pair-outranks-a-lone-replica.md): a slow first upload, and a client's timer that outlasts the script's limit while the pair pauses.
- Once `failed-sync-is-built-upon` got 23 after 21. That is the script's own race. It leaves one request unanswered on a connection that it drops, and the client's kernel repeats that later. A copy that kept the connection got the answer 22 on it, in two runs of two.

`previous_release.py` passed with a build of `94e9f9b8`.
