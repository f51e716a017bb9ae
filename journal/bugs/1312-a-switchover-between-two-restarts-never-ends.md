# Bug 1312: a switchover between two restarts never ends

**How it shows.** A simulator seed without storage, kept as [a script](../../tests/sim/scripts/switchover_between_two_restarts/1.script). The third seat is stopped, and the primary hands over to its backup. The backup loses power after it has sent its claim. The third machine starts empty, and the old primary writes a seat for it and votes for the dead claimant. The backup then starts empty too. Nobody answers again. The old primary still has the whole state, so nothing is lost.

**The likely cause,** by reading and not confirmed. The newcomer can't swear without the consent of a primary that has promised no later epoch. The old primary can't claim a still later one without a vote: the waiver of [bug 1300](1300-a-seat-that-was-never-taken-stops-a-takeover.md) is only for the record's backup.

**Open.** The waiver could be extended to a primary whose backup's seat is vacant. That needs the model, since [the waiver has a limit of its own](../../README.md#how-data-can-be-lost). One of 40,000 fresh seeds of an earlier commit had the same complaint, and was not traced.
