# Bug 781: the link's certificates expire in silence

Found by: a tester, at `bcbca326`.

**How it shows.** Once they have expired, all three machines still say `protected` and `warm`. A kill or a stop of the primary then leaves one machine answering alone until they are renewed. That was 2 runs of 2. With a day left, nothing was released alone.

**Cause,** by reading. `Upkeep` looks at a certificate only when its bytes change, and links that are up stay up. `abreast check` looks at the machine's own certificate, and not at its authority's.

No fix was tried, and it has no test yet.
