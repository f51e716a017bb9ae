#include "protocol/seats/voting.h"

#include <tuple>

namespace abreast::replica {
namespace {

// A replica is a party to the dispute, so it leaves the choice to the third seat for this long.
constexpr Duration kThirdChoosesWithin = 150ms;
// Each takeover from a dead primary waits for this. Two living seats' words can be 40 ms apart.
constexpr Duration kPartnerIsSilentAfter = 5 * kWordEvery / 2;
// A sound primary has borne the longest silence of its backup's by then, and made its claim.
constexpr Duration kPartnerHasItsSayWithin = 700ms;

// Of a replica of the record's epoch, which may be this machine. Null if it has lost that place.
const Word* word_of_partner(const Table& table, const Member& partner) {
  const Acquaintance* one = table.acquaintances.named(partner.name);
  const bool speaks =
      one != nullptr && table.acquaintances.silence_of(*one) < kPartnerIsSilentAfter;
  const Word* word = partner.name == table.own.name ? &table.own : speaks ? &*one->word : nullptr;
  return word != nullptr && word->stance.place >= Place::kJoiner &&
                 word->stance.record.shares_epoch_with(table.own.stance.record)
             ? word
             : nullptr;
}

// Either replica of a pair may have been put back a moment ago, which only the other can make up
// for. Nothing shows what a backup has released and forgotten, so a primary that is well goes
// first.
bool partner_has_say(const Table& table, const Acquaintance& claimant) {
  const Record& record = table.record;
  const Word& word = claimant.word.value();
  if (!record.backup || !word.stance.is_replica()) return false;
  if (word.stance.place == Place::kBackup) {
    const Word* primary = word_of_partner(table, record.primary);
    return primary != nullptr && primary->stance.yields == 0 && primary->stance.claim_has_vote == 0;
  }
  const Word* backup = word_of_partner(table, *record.backup);
  return backup != nullptr && (awaits_backups_word(table, claimant) ||
                               word.stock.released.messages < backup->stock.released.messages);
}

bool is_safe(const Table& table, const Stance& theirs) {
  const Stance& ours = table.own.stance;
  return ours.may_vote() && theirs.may_vote() && table.lists(theirs.seat_id) &&
         theirs.claim.restoration == table.record.restoration &&
         theirs.claim.term() > ours.promised.term() &&
         theirs.claim.epoch >= first_free_epoch(table, theirs.claim.claimant) &&
         theirs.claimed_state >= std::max(table.own.stock.furthest(), table.floor()) &&
         table.may_have_more_than(theirs.claimed_state) == nullptr &&
         // Its disk's word would clear that primary's commits after the vote.
         (ours.place != Place::kJoiner || theirs.place == Place::kPrimary) &&
         (ours.is_undecided == 0 || theirs.is_replica());
}

bool rival_has_turn(const Table& table, const Word& claimant, Duration promise_age) {
  const Stance& ours = table.own.stance;
  if (ours.claim_has_vote != 0) return true;
  if (!ours.promised.is_beyond(ours.record) || promise_age >= kClaimantsTurn) return false;
  return std::ranges::any_of(table.acquaintances.all(), [&](const auto& each) {
    const Word* word = table.acquaintances.heard(each.second);
    return word != nullptr && word != &claimant && word->stance.claim == ours.promised;
  });
}

bool third_could_choose(const Table& table, const Word& claimant) {
  return std::ranges::any_of(table.record.seats, [&](const Seat& seat) {
    const Word* word = table.sitting_in(seat);
    return word != nullptr && word != &claimant && word->stance.may_vote() &&
           word->stance.claim.claimant == 0 && !word->stance.is_replica();
  });
}

bool outranks(const Word& one, const Word& other) {
  return std::tie(one.stance.place, one.stance.claimed_state, other.name) >
         std::tie(other.stance.place, other.stance.claimed_state, one.name);
}

// Each commit that a stored service has cleared is whole on a disk.
bool has_only_disk(const Table& table) {
  const auto lacks_storage = [&](const Seat& seat) {
    const Word* word = table.in_step(table.acquaintances.at(seat.address));
    return table.is_own(seat) || (word != nullptr && word->stance.stores == 0);
  };
  const Record& record = table.record;
  return record.disks.size() == 1 && record.disk_of(table.own.name) != nullptr &&
         std::ranges::all_of(record.seats, lacks_storage);
}

// It may be for a claim that this seat has voted for, and forgotten.
bool hears_of_later_epoch(const Table& table) {
  const Stance& ours = table.own.stance;
  return std::ranges::any_of(table.record.seats, [&](const Seat& seat) {
    const Acquaintance* one = table.acquaintances.named(seat.name);
    if (one == nullptr || one->word->stance.record.lineage != ours.record.lineage) return false;
    const Ballot latest =
        std::ranges::max(one->word->stance.promised, one->word->stance.claim, {}, &Ballot::term);
    return latest.is_beyond(ours.record) && latest.term() > ours.promised.term();
  });
}

}  // namespace

Memory memory_by_hearing(const Table& table, bool arbiter_agrees) {
  const Record& record = table.record;
  const auto has_heard = [&](const std::string& name) { return table.has_heard(name); };
  if (std::ranges::all_of(record.seats, has_heard, &Seat::name) && has_heard(record.primary.name))
    return hears_of_later_epoch(table) ? Memory::kCold : Memory::kSure;
  // A primary that has lived on knows all that its keeper could tell.
  const Acquaintance* primary = table.acquaintances.named(record.primary.name);
  const bool has_lived_on = primary != nullptr && primary->word->stance.place == Place::kPrimary;
  const bool has_heard_holders = has_heard(record.primary.name) &&
                                 (!record.backup || has_heard(record.backup->name)) &&
                                 std::ranges::all_of(record.seats, [&](const Seat& seat) {
                                   return !seat.keeps || has_lived_on || has_heard(seat.name);
                                 });
  const bool is_doubted = std::ranges::any_of(record.seats, [&](const Seat& seat) {
    const Word* word = table.is_own(seat) ? &table.own : table.sitting_in(seat);
    return word != nullptr && word->stance.doubts_arbiter != 0;
  });
  const bool arbiter_vouches = arbiter_agrees && !is_doubted && !replicas_are_outrun(table);
  return has_heard_holders && arbiter_vouches ? Memory::kCold : Memory::kInDoubt;
}

bool replicas_are_outrun(const Table& table) {
  const auto is_outrun = [&](const Member& replica) {
    if (replica.name == table.own.name) return table.own.stance.is_outrun != 0;
    const Acquaintance* one = table.acquaintances.named(replica.name);
    return one != nullptr && one->word->stance.is_outrun != 0;
  };
  const Record& record = table.record;
  return is_outrun(record.primary) && is_outrun(record.backup.value_or(record.primary));
}

uint64_t first_free_epoch(const Table& table, uint64_t claimant) {
  uint64_t first = table.record.epoch + 1;
  const auto pass = [&](const Stance& stance) {
    if (stance.record.lineage != table.record.lineage ||
        stance.promised.restoration != table.record.restoration)
      return;
    first = std::max(first, stance.promised.epoch + (stance.promised.claimant == claimant ? 0 : 1));
  };
  pass(table.own.stance);
  for (const auto& [address, each] : table.acquaintances.all()) {
    if (each.word) pass(each.word->stance);
  }
  return first;
}

bool awaits_backups_word(const Table& table, const Acquaintance& primary) {
  const Member& backup = table.record.backup.value();
  return backup.name != table.own.name && word_of_partner(table, backup) != nullptr &&
         table.acquaintances.named(backup.name)->reached_at < primary.claim_heard_at;
}

bool may_vote_for(const Table& table, const Acquaintance& claimant, Duration claim_age,
                  Duration promise_age) {
  const Word* word = table.in_step(&claimant);
  if (word == nullptr || word->stance.claim.claimant == 0 || !is_safe(table, word->stance))
    return false;
  if (!word->stance.is_replica() && !primary_is_lost(table)) return false;
  if (rival_has_turn(table, *word, promise_age)) return false;
  if (claim_age < kPartnerHasItsSayWithin && partner_has_say(table, claimant)) return false;
  const Stance& ours = table.own.stance;
  const bool is_claiming = ours.claim.claimant != 0;
  if ((ours.is_replica() || is_claiming) && claim_age < kThirdChoosesWithin &&
      third_could_choose(table, *word))
    return false;
  return !is_claiming || outranks(*word, table.own);
}

// A record with no seats is a new service's, an operator's, or of a release that had none. Vacant
// seats have lost whatever they held. This machine has all of that if it is a living replica, if it
// has the only disk, or if there was no third seat to clear a commit without it.
bool needs_vote(const Table& table) {
  const size_t seats = table.record.seats.size();
  const bool has_all = table.own.stance.is_replica() || seats < kSeats || has_only_disk(table);
  return seats > 0 && !(has_all && table.own.stance.may_vote() && table.all_others_are_vacant());
}

const Word* find_voter(const Table& table) {
  const Stance& ours = table.own.stance;
  if (table.may_have_more_than(ours.claimed_state) != nullptr) return nullptr;
  for (const Seat& seat : table.record.seats) {
    const Word* voter = table.sitting_in(seat);
    if (voter != nullptr && voter->stance.may_vote() &&
        voter->stance.synced_promise == ours.claim && voter->stance.promised == ours.claim &&
        voter->stock.furthest() <= ours.claimed_state)
      return voter;
  }
  return nullptr;
}

// The primary's own commits show nothing, since it may never have cleared them.
bool is_proven_stale(const Table& table) {
  const store::Position& state = table.own.stance.claimed_state;
  if (std::max(table.own.stock.last_commit(), table.floor()) > state) return true;
  return !table.own.stance.is_replica() &&
         std::ranges::any_of(table.record.seats, [&](const Seat& seat) {
           const Word* word = table.sitting_in(seat);
           return word != nullptr && word->stock.tail.last() > state;
         });
}

bool primary_is_lost(const Table& table) {
  const Acquaintance* machine = table.acquaintances.at(table.record.primary.address);
  const bool may_speak = machine != nullptr && !table.record.backup &&
                         table.acquaintances.silence_of(*machine) < kBackingLasts * 11 / 10 &&
                         (!machine->word || (machine->word->stance.place == Place::kPrimary &&
                                             machine->word->stance.is_stalled == 0));
  if (may_speak) return false;
  const Word* primary = table.holder_of(Place::kPrimary);
  return (primary == nullptr || primary->stance.is_stalled != 0) &&
         table.holder_of(Place::kBackup) == nullptr;
}

}  // namespace abreast::replica
