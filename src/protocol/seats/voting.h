// Who may begin an epoch. journal/three-seats.md
//
// Safety rests on three rules, and on no time:
// - An epoch takes the synced promises of two seats, and a seat promises each epoch once.
// - The claimant's state is at least as late as all that either of the two holds, or knows to have
//   been cleared. Two seats hold each commit that is, so that state has all that clients were told.
// - A seat can't tell whether its disk has been put back. So after a start it takes no part until
//   it has heard those that would know.
// The rest only chooses well between rivals. That includes a replica which has been put back with
// its memory by too little for an echo to show it: journal/a-vote-waits-for-the-partner.md
#pragma once

#include "protocol/seats/table.h"

namespace abreast::replica {

// A claimant that is heard has this long to write the record, before its voter helps a rival.
inline constexpr Duration kClaimantsTurn = 600ms;
// A primary without a backup may speak for this long after a second seat has heard it. No answer
// rests on that, but one machine at a time should have the service's address.
inline constexpr Duration kBackingLasts = 400ms;

// By those that this machine has heard since its start, in whatever life. It takes both other
// seats, or for a cold start the record's holders and an arbiter that has not been seen to have
// gone back, nor shows that they have. journal/a-cold-start-without-the-third-seat.md
Memory memory_by_hearing(const Table& table, bool arbiter_agrees);
// None of the record's replicas remembers the last writes to it, so their disks have been put back.
bool replicas_are_outrun(const Table& table);
// The least epoch that no seat is known to have promised to anybody but that claimant.
uint64_t first_free_epoch(const Table& table, uint64_t claimant);

// That primary claims an epoch. Its backup is heard, but has not spoken since this seat knew that.
bool awaits_backups_word(const Table& table, const Acquaintance& primary);
// `promise_age` is the time since this seat last promised an epoch.
bool may_vote_for(const Table& table, const Acquaintance& claimant, Duration claim_age,
                  Duration promise_age);
// These three are of this machine's own claim.
bool needs_vote(const Table& table);
const Word* find_voter(const Table& table);  // or null
bool is_proven_stale(const Table& table);

// No replica of the record is heard to be well, and this seat's backing of one has run out.
bool primary_is_lost(const Table& table);

}  // namespace abreast::replica
