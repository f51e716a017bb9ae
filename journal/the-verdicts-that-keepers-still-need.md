# The verdicts that keepers still need

With keepers a wrong verdict loses nothing. So the question was whether `CardCheck`, `CrossCheck`, `Triage`'s grades and `Parting` could go, which are there to pick the right machine. Each was switched off in turn, in one build.

The simulator ran two machines and a keeper without storage, with one machine sick until it died. Its demand that the sick machine must not win was dropped, so that only harm to clients counted. The table has the runs that failed.

| without | 286 sick machines of all kinds | 60 primaries that lose 30% of their IP | 60 such backups |
|---|---|---|---|
| nothing | none. The longest stall was 1.4 s | none, 0.6 s | none, 0.25 s |
| `CardCheck` | 11 held output too long | not run | not run |
| `CrossCheck` | none | 2 stalled for over 2 s | none, 0.76 s |
| the grades | 1 stalled for over 2 s, 2 held output too long, and 2 blamed the link | 6 stalled for over 2 s | none, 0.25 s |

No run lost anything. Without `Parting`, three unit tests left the service on a guest that crawls or a primary that is mute, and no machine was left to take it back.

**All four stay.** The study expected the third seat to measure both cards. But it only votes for whoever asks first, and a sick machine that wins goes on serving badly, since it has a keeper and needs no joiner. To delete them, the voter would have to compare the two.

**The other direction.** A primary with a long queue of its own hands over on mere suspicion, but only beside a warm spare. Without one, a card that is slow on the way in stalled clients for over 2 s in 6 of 6 trials of the real programs, which lost nothing.
Letting it hand over beside a keeper too changed the primary for no gain in 4 of 300 simulated overloads. A real overload would do that once a minute, against rule 22, so it was not kept. [That stall](bugs/107-a-primary-with-a-slow-card-never-yielded.md) remains.
