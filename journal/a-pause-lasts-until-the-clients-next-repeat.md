# A pause lasts until the client's next repeat

**The problem.** With `when_alone = "pause"`, outside testing killed a primary, booted it 2.5 s later, and in 2 runs of 3 saw a client time out after 8 s.

**What was measured.** In four trials on crowded cores the longest waits were 4.9, 6.3, 7.2 and 7.1 s, and nothing was lost.

**The likely cause,** which no capture has confirmed. That setting holds all output, ACKs included, until the machine has booted and joined, which with storage includes writing its image. Meanwhile Linux doubles the time between a client's repeats, which come at about 3, 6.4 and 13 s. So a join that is a little slower passes 8 s. P3 doesn't bound such a pause.
