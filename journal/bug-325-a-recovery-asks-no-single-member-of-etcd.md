# Bug 325: a recovery asks no single member of etcd

Found by: a fresh seed of the simulator.

**How it shows.** A primary puts its backup out, and every machine loses power before any has heard the answer. Most of etcd forgets that record, and one member remembers it. A disk then serves under the record before.
Nothing had been released under the forgotten record, so nothing is lost in any of the three runs that were traced.

**Cause.** A replica that has been out of touch reads each member's own copy of the record, and a recovery doesn't. It asks only the machines.
By reading: had answers left under the later record, the machine that released them would know of it, and a recovery waits to hear that machine. If its disk had been wiped too, an old state would serve, though the member could have prevented that.

**Test.** `ARecoveryHeedsTheOneMemberThatRemembers` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
