# A spare that can be no twin still keeps

**The problem.** A machine that can't be a replica ends with a clear error: its program or mode differs, its release speaks another protocol, or its guest doesn't start. That was harmless while a spare held nothing.
Outside testing gave such a spare the third seat and cut the pair's link. It voted, kept the commits, dialled to join, and ended. One fault had stopped all output, and without storage the tail was gone.

**The decision.** All four of those ends go through `end_unless_keeping`. A seat that the record marks as keeping, or that has a tail, logs the error, joins nobody for 10 s, and goes on. Keeping needs no guest.

| not taken | |
|---|---|
| Never end | An operator who starts a new machine with a wrong file should get an error, and a failed unit. |
| End if `may_end()` | That asks whether the primary is heard just now, and a tail matters most when it is not. |

A store that the key doesn't open still ends the process: its tail is on the disk, and the machine could load nothing.
A guest that can't start is tried again with no pause for as long as the machine keeps, which fills the log.
