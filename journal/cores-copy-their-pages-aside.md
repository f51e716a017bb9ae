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
