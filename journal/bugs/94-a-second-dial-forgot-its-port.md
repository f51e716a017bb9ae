# A second `connect` forgot the port that its socket was bound to

**How it showed.** A server bound port 7001, and called `connect` until its peer was up. The link came from a chosen port, where on Linux it comes from 7001.

**Cause.** The object that knew of the `bind` was replaced by the first dial's connection.

**Fix.** The connection remembers that the server named its port, and dials again from there.

**Cost.** None.

**Test.** `Dial.KeepsAPortThatTheServerNamedWhenItTriesAgain`.

Found by: a tester of this round.
