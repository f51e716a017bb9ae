#include "protocol/seats/seating.h"

#include <tuple>

namespace abreast::replica {
namespace {

constexpr Duration kSeatIsGivenAwayAfter = 5s;

bool has_synced(const Word* word) {
  return word != nullptr && word->stance.memory == Memory::kSure &&
         word->stance.synced_record == word->stance.record;
}

bool consents(const Word* word) { return has_synced(word) && word->stance.backs_record(); }

Ballot to_nobody(const Ballot& one, const Ballot& other) {
  const auto [restoration, epoch] = std::max(one.term(), other.term());
  return {restoration, epoch};
}

bool is_backup(const Record& record, const std::string& name) {
  return record.backup && record.backup->name == name;
}

// Or a joiner that has caught up.
bool is_twin(const Table& table, const Word& word) {
  return word.stance.place >= Place::kJoiner && word.stock.guest.epoch == table.record.epoch;
}

Duration silence_of(const Table& table, const Seat& seat) {
  const Acquaintance* one = table.acquaintances.with_id(seat.id);
  if (one == nullptr) one = table.acquaintances.at(seat.address);
  return one != nullptr ? table.acquaintances.silence_of(*one) : Duration::max();
}

// The higher, the less it is missed.
auto dispensability(const Table& table, const Seat& seat) {
  const Word* word = table.sitting_in(seat);
  return std::tuple(word == nullptr, word == nullptr ? silence_of(table, seat) : Duration{},
                    word != nullptr && word->stance.runs_guest != 0);
}

// An index into the record's seats, or their count for a new one. A loser keeps its seat until
// another machine is whole, since a tail may need its state.
std::optional<size_t> place_for(const Table& table, const Word& newcomer) {
  const std::vector<Seat>& seats = table.record.seats;
  std::optional<size_t> least_missed;
  for (size_t index = 0; index < seats.size(); ++index) {
    const Seat& seat = seats[index];
    if (seat.name == newcomer.name || seat.address == newcomer.address) {
      const bool is_taken =
          table.is_own(seat) || table.in_step(table.acquaintances.with_id(seat.id));
      return is_taken ? std::nullopt : std::optional(index);
    }
    if (!table.is_own(seat) && !is_backup(table.record, seat.name) &&
        (!least_missed ||
         dispensability(table, seat) > dispensability(table, seats[*least_missed])))
      least_missed = index;
  }
  if (seats.size() < kSeats) return seats.size();
  if (!least_missed) return std::nullopt;
  const bool is_whole =
      newcomer.stance.stores == 0 || newcomer.stock.log.epoch == table.record.epoch;
  const Seat& given = seats[*least_missed];
  // A keeper has a network of its own, and is still a third when the spare has become a replica.
  const Word* sitter = table.sitting_in(given);
  const bool yields_to_keeper = newcomer.stance.runs_guest == 0 && sitter != nullptr &&
                                sitter->stance.runs_guest != 0 && !given.keeps;
  const bool has_claim = (is_twin(table, newcomer) && is_whole) ||
                         (table.record.backup &&
                          (yields_to_keeper || silence_of(table, given) > kSeatIsGivenAwayAfter));
  return has_claim ? least_missed : std::nullopt;
}

// Of all but this machine's own, and the one that changes hands.
bool others_consent(const Table& table, const Seat& changed) {
  return std::ranges::all_of(table.record.seats, [&](const Seat& seat) {
    return &seat == &changed || table.is_own(seat) || consents(table.sitting_in(seat)) ||
           table.is_vacant(seat);
  });
}

std::optional<std::vector<Seat>> with_newcomer(const Table& table, const Word& word) {
  if (word.stance.seat_id == 0 || table.lists(word.stance.seat_id) || word.stance.can_write == 0)
    return std::nullopt;
  const std::optional<size_t> place = place_for(table, word);
  if (!place) return std::nullopt;
  std::vector<Seat> seats = table.record.seats;
  const bool is_full = seats.size() == kSeats;
  if (is_full && !others_consent(table, table.record.seats[*place])) return std::nullopt;
  seats.resize(std::max(seats.size(), *place + 1));
  seats[*place] = {word.name, word.address, word.stance.seat_id, is_full ? seats[*place].id : 0};
  return seats;
}

// A tail that ends later has all that an earlier one has. One that is silent beside a pair which
// has overtaken it must not hold up a cold start.
bool keeps(const Table& table, const Seat& seat) {
  const auto end_of = [&](const Seat& some) {
    const Acquaintance* one = table.acquaintances.with_id(some.id);
    const store::Position end = one != nullptr ? one->word->stock.tail.last() : store::Position{};
    return end.restoration == table.record.restoration ? end : store::Position{};
  };
  const store::Position end = end_of(seat);
  const auto ends_later = [&](const Seat& other) {
    return end_of(other) > end && end_of(other).epoch == table.record.epoch;
  };
  if (table.is_own(seat) || std::ranges::any_of(table.record.seats, ends_later)) return false;
  if (!table.record.backup) return seat.keeps || end.epoch == table.record.epoch;
  const Acquaintance* one = table.acquaintances.with_id(seat.id);
  if (one == nullptr || table.acquaintances.heard(*one) == nullptr)
    return seat.keeps && !table.pair_holds(end);
  return end != store::Position{};
}

std::optional<std::vector<Seat>> brought_up_to_date(const Table& table) {
  std::vector<Seat> seats = table.record.seats;
  for (Seat& seat : seats) {
    const Word* word = table.is_own(seat) ? &table.own : table.sitting_in(seat);
    if (word != nullptr) seat.address = word->address;
    seat.keeps = keeps(table, seat);
  }
  return seats == table.record.seats ? std::nullopt : std::optional(std::move(seats));
}

// Either may have promised a later epoch, which no two could begin before this seat is taken.
std::optional<Inheritance> by_predecessor(const Table& table, const Seat& own) {
  const auto former = std::ranges::find_if(table.acquaintances.all(), [&](const auto& each) {
    const Word* word = table.in_step(&each.second);
    return word != nullptr && word->stance.former_id == own.predecessor &&
           word->stance.memory == Memory::kSure;
  });
  if (own.predecessor == 0 || former == table.acquaintances.all().end()) return std::nullopt;
  for (const Seat& seat : table.record.seats) {
    const Word* word = table.sitting_in(seat);
    if (!has_synced(word)) continue;
    // A primary's own commits may never have been cleared, but the epoch began with all that were.
    const store::Position theirs =
        word->stance.place == Place::kPrimary
            ? store::Position{table.record.restoration, table.record.epoch, 0}
            : word->stock.last_commit();
    const Word& its = former->second.word.value();
    const Ballot promised = to_nobody(word->stance.promised, its.stance.promised);
    return {{std::max(theirs, its.stock.last_commit()), promised}};
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::vector<Seat>> wanted_seats(const Table& table) {
  if (table.own.stance.place != Place::kPrimary || !table.own.stance.backs_record())
    return std::nullopt;
  // Its own disk may have failed, and then only a keeper that the record names can stand in.
  if (!consents(&table.own)) return brought_up_to_date(table);
  std::optional<std::vector<Seat>> wanted;
  for (const auto& [address, each] : table.acquaintances.all()) {
    const Word* word = table.in_step(&each);
    if (word == nullptr || (wanted && !is_twin(table, *word))) continue;
    if (auto seats = with_newcomer(table, *word)) wanted = std::move(seats);
  }
  return wanted ? wanted : brought_up_to_date(table);
}

// While there were only two seats, each epoch took the primary's, and so its word is enough,
// whatever it has promised.
std::optional<Inheritance> inheritance(const Table& table) {
  const std::vector<Seat>& seats = table.record.seats;
  const auto own = std::ranges::find(seats, table.own.stance.seat_id, &Seat::id);
  if (own == seats.end()) return std::nullopt;
  const Word* primary = table.holder_of(Place::kPrimary);
  Inheritance inherited;
  const store::Position epoch_began{table.record.restoration, table.record.epoch, 0};
  bool has_consent = false;
  for (const Seat& seat : seats) {
    if (&seat == &*own) continue;
    const Word* word = table.sitting_in(seat);
    const bool is_excused = table.is_vacant(seat) && primary != nullptr;
    const bool is_needed = seat.name == table.record.primary.name || own->predecessor != 0;
    if (own->predecessor == 0 ? !has_synced(word) : !consents(word)) {
      if (is_needed && !is_excused) return by_predecessor(table, *own);
      continue;
    }
    has_consent = true;
    if (word->stance.promised.is_beyond(word->stance.record))
      inherited.promised = to_nobody(inherited.promised, word->stance.promised);
    // Only a living primary that has cleared a commit itself knows what was cleared last.
    const bool floor_is_current = primary != nullptr && primary->stock.floor >= epoch_began;
    if (!floor_is_current && word != primary)
      inherited.floor = std::max(inherited.floor, word->stock.last_commit());
  }
  return has_consent ? std::optional(inherited) : std::nullopt;
}

bool has_forked(const Record& other, const Record& own, const std::string& name) {
  return own.serves_alone && own.seats.size() == 1 && own.primary.name == name &&
         other.lineage == own.lineage && other.restoration == own.restoration &&
         other.epoch >= own.epoch && other.primary.name != name;
}

}  // namespace abreast::replica
