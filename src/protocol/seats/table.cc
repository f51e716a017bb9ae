#include "protocol/seats/table.h"

namespace abreast::replica {

bool Table::lists(uint64_t seat_id) const {
  return std::ranges::count(record.seats, seat_id, &Seat::id) != 0;
}

const Word* Table::in_step(const Acquaintance* one) const {
  const Word* word = one != nullptr ? acquaintances.heard(*one) : nullptr;
  return word != nullptr && word->stance.record == Stamp::of(record) ? word : nullptr;
}

const Word* Table::sitting_in(const Seat& seat) const {
  const Word* word = in_step(acquaintances.with_id(seat.id));
  return word != nullptr && word->stance.is_seated != 0 ? word : nullptr;
}

bool Table::is_vacant(const Seat& seat) const {
  if (own.stance.doubts_arbiter != 0 && record.seats.size() == kSeats) return false;
  const Word* word = in_step(acquaintances.at(seat.address));
  return word != nullptr && word->stance.seat_id != 0 && !lists(word->stance.seat_id) &&
         in_step(acquaintances.with_id(seat.id)) == nullptr;
}

// A newcomer that has yet to swear has held nothing and helped nobody. It may swear just after its
// word, and then only the arbiter's swap orders the backup's claim against the primary's.
bool Table::all_others_are_vacant() const {
  const auto is_untaken = [&](const Seat& seat) {
    const Word* word = in_step(acquaintances.with_id(seat.id));
    return own.stance.place == Place::kBackup && seat.name != record.primary.name &&
           word != nullptr && word->stance.is_seated == 0 && word->stock.tail.is_empty();
  };
  return std::ranges::all_of(record.seats, [&](const Seat& seat) {
    return is_own(seat) || is_vacant(seat) || is_untaken(seat);
  });
}

bool Table::has_heard(const std::string& name) const {
  const Acquaintance* one = acquaintances.named(name);
  return name == own.name || (one != nullptr && one->first_commit);
}

const Seat* Table::may_have_more_than(const store::Position& state) const {
  for (const Seat& seat : record.seats) {
    const Acquaintance* one = acquaintances.named(seat.name);
    if (one == nullptr || !one->first_commit || *one->first_commit <= state) continue;
    const Word& word = one->word.value();
    const bool has_no_more = word.stance.place == Place::kNone && word.stance.is_undecided == 0 &&
                             std::max(word.stock.offer, word.stock.tail.last()) <= state;
    if (!has_no_more && word.stance.record.lineage == record.lineage &&
        one->first_commit->restoration == record.restoration)
      return &seat;
  }
  return nullptr;
}

// Without storage a backup's guest is its whole copy. But a stored service needs one on a disk.
bool Table::pair_holds(const store::Position& commit) const {
  const auto holds = [&](const Word* word) {
    return word != nullptr && (word->stance.stores == 0 || word->stock.log >= commit);
  };
  const Word* primary = holder_of(Place::kPrimary);
  const Word* backup = holder_of(Place::kBackup);
  return holds(primary) && holds(backup) &&
         (record.disks.empty() || primary->stance.stores != 0 || backup->stance.stores != 0);
}

const Word* Table::holder_of(Place place) const {
  if (own.stance.place == place) return &own;
  for (const auto& [address, each] : acquaintances.all()) {
    const Word* word = acquaintances.heard(each);
    if (word != nullptr && word->stance.place == place &&
        word->stance.record.shares_epoch_with(own.stance.record))
      return word;
  }
  return nullptr;
}

}  // namespace abreast::replica
