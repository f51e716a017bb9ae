# A model that can be searched to the end

The roles had been written and had never run. A seeded simulator samples orders of events, and the ones that matter
here (a late swap, a slow reply, a crash between the two) are rare. So `spec/` models the code as it is, under its own
names, and every state is searched.

## What it found

Both were suspected while reading the code for the model, and Spin then produced the steps. Each is kept as a mutant.

1. **A backup threw away the only copy of the state** (`LEAVE_ON_OLD_ANSWER`). A joiner doubts the primary for a moment
   and asks the arbiter, which says that it is not enrolled. The primary enrols it, and the heartbeat that says so ends
   the doubt but keeps the question open. The primary crashes. The joiner takes the old answer for a new one and becomes
   a spare, although the pair was protected. Now a joiner that has been told it is enrolled never leaves on an answer
   that says otherwise: it waits for the record to change.
2. **Restoring a rolled-back record rested on a clock** (`RESTORE_ON_OLD_VOTE`). The primary restored its record if it
   had the backup's vote. But the backup may have taken over since it voted, and the rollback may have undone just that.
   The restored record then deposed the true primary. Only the vote's running out stood in the way. Now the primary
   needs the echo of a heartbeat that it sent after it saw the rollback.

It also showed a limit that no change to the replicas removes: one that has been out of touch since before a snapshot
can't tell the restored arbiter from the real one. `spec/README.md` gives the exact conditions.

## Guessed wrongly

- "A backup stops agreeing before it tries" was expected to matter in every takeover. With a sound arbiter its mutant
  passed (207,034 states): whatever a backup agrees to, it holds. It matters once an echo is taken as proof that there is
  no later epoch, so the mutant is caught under a rollback.
- That mutant passed there too at first, because the model made a `Withdraw` final, and in the code a later echo revives
  the vote. The model was corrected.
- For the same reason, the mutant for an unsettled swap does more than keep the vote: it also stops comparing.

## Making it fit

Each step is one `d_step` and a member is an incarnation, not a machine, so the number of joins bounds everything else.

| one join, one request, one checkpoint | states |
|---|---|
| first version | 313,596 |
| without replies that change nothing, and swaps that can no longer match | 101,447 |

| two requests, two checkpoints | states |
|---|---|
| as above | 2,847,681 |
| releasing at once, and only heartbeats that carry news | 1,829,190 |

One configuration with everything was out of reach, so there are six, each coarse where another is fine. Bitstate
hashing would have gone further, but can miss states. These were tried by hand, before the model had the backup's report
of a rollback:

| one request, one checkpoint, stalls only | result |
|---|---|
| arbiter faults, slow replies | complete, 5,757,347 states in 65 s; the tests use periodic mode to shrink it |
| two joins, slow replies | out of 4 GiB at 14.8 million states |
| the same in periodic mode | complete, 7,478,490 states in 76 s |
| two joins, arbiter faults, prompt replies, periodic mode | stopped at 54 million states and 15 GiB, with nothing found |

The tests take 45 s on four cores of a busy machine, and the largest needs 1 GiB.
