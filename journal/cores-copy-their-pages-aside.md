# Cores copy their pages aside

**The problem.** While [the twin rests](the-twin-rests-in-a-storm.md), every answer waits for a checkpoint, and one thread compared all cores' pages while the guest stood still. So the pause grew with the cores, and [cuts could not come closely](checkpoints-overlap-while-the-twin-rests.md).

## What was built

Each core protects and copies its own pages, into a `Stage` that it shares with the host. The guest then runs on, and the sender compares the copies. A page that several cores have written is taken once. No hashes are sent in a rest, since a miss costs the next cut a round trip.

The stage is only a shortcut, and the old way is always there:

| when | then |
|---|---|
| a core has not finished within 0.4 ms, or may not read a page, or its runtime is older | The sender copies those pages itself. Beyond 128 it compares all in the pause. |
| the scrubber has a suspect | The cut is not staged, since a suspect is judged against a parked guest. |
| pages are protected by unmapping, or the server forks | Likewise. A core's reading would count as writing, or no core maps the page. |
| `verify` is on | The cut is staged, and the guest stays parked until the proof has been read. So the proof checks the copies. |

The simulator took the primary's image for its check as the checkpoint's end was sent, which is now too late. It takes it at the capture. `staged_from_running_guest` plants a sender that ignores the copies.

## What each gains

Every figure is of one run on 32 EPYC cores, with `--disk plain` and the default storage, of a build with timers and switches that skipped the search for strays. No answer was wrong. Differences of a fifth in p99 are within the noise.

With 2,000,000 cards, for 5 or 6 s, and the twin made to rest:

| load | build | p50, p99, ms | pause, µs | stolen, s |
|---|---|---|---|---|
| `cores` | overlap | 3.05, 7.1 | 316 | 0.04 |
| | and staging | 3.0, 6.4 | 204 | 0.04 |
| | and cuts 1 ms apart, with no rounds between | 2.4, 5.4 | 236 | 0.03 |
| `sale`, 100,000 a second | overlap | 6.8, 40 | 556 | 0.07 |
| | and staging | 6.4, 42 | 410 | 0.14 |
| | and no rounds, 2 ms apart | 14, 46 | 720 | 0.47 |

A later build, with cuts 1 ms apart, for 8 s, in which the twin rested by itself:

| `sale`, a second | rounds | p50, p99, ms | stolen, s |
|---|---|---|---|
| 100,000 | every 0.4 ms | 7.2, 30 | 0.18 |
| 100,000 | only 2 ms after a cut | 8.7, 29 | 0.5 |
| 100,000 | the same, and the helpers spin | 7.8, 33 | 0.11 |
| 125,000 | likewise | 11.5, 39 | 0.08 |
| 150,000 | likewise, made to rest | 856, and most requests given up | 0.16 |

**Staging takes a quarter to a third off the pause, and little off the latency.** Leaving out the rounds was a wrong guess for `sale`: it saves comparing, but the longer pause spaces the cuts out. Take that back, and time the closer cuts by themselves.

## What stops it

- **`cores` at its full size doesn't rest.** It has 1,600 to 2,100 miscompares a second, and a storm begins at 4,000. Three runs of 12 s had p99s of 8.1, 11.4 and 28 ms (1.2, 0.16 and 0.15 s stolen), in lockstep, with a pause of 450 to 500 µs. With storage the twin saves no answer any time, so the threshold should be far lower there. That has not been built.
- **`sale` fills the primary's image thread.** At 100,000 requests it compares 180,000 pages and 2.2 million noted lines a second. Of each second that takes 330 ms, the store 160, the link 80, and taking and staging about 150.
- **At 150,000 it falls over a cliff.** Each cut then compared about 30,000 whole pages and no lines, and paused the guest for 40 ms. That is what `NoteReader` gives when the ring of notes has overflowed, and so long a pause would make the next overflow. This is inferred from the counts.

## What has been tested

The simulator's storms (600 seeds), `staged_from_running_guest`, and the tests of tracking with a real guest. The `Storms` system tests, with `verify`, passed before the watch on strays and forking servers were merged in. One of them stalled for 2.8 s on four crowded cores, and passed on ten quiet ones.
The final rebase has not been compiled. No sanitizer has run, nor a long run of faults with `verify`.

One window is known. Another program's write to a page, between one core's copy of it and another's protecting it, is left to the scrubber's patrol.

Not built: interrupting threads at a cut and keeping their leases, since reaching the cut took only 0.1 to 0.3 ms; filling each core's page tables; shards.
