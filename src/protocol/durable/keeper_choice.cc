#include "protocol/durable/keeper_choice.h"

namespace abreast::replica {

// TCP repeats a lost segment sooner. It doubles while no keeper gets anywhere.
constexpr Duration kKeeperStandsStillAfter = 250ms;
constexpr int kMostDoublings = 5;
constexpr double kNewTailBytesPerSecond = 100e6;

bool is_fit(const OtherSeat& seat) {
  return seat.counts && seat.is_heard && seat.can_keep && !seat.is_leaving;
}

void KeeperChoice::advance(const Record& record, std::span<const OtherSeat> seats,
                           uint64_t last_cut, bool must_store) {
  // What its predecessor in the seat has confirmed went with that one's disk.
  const Seat* keepers_seat = record.seat_with(seat_id_);
  if (keepers_seat == nullptr) stop();
  is_named_ = keepers_seat != nullptr && keepers_seat->keeps;
  const auto is_loser = [&](const OtherSeat& seat) {
    return record.standby && record.standby->name == seat.name;
  };
  const OtherSeat* present = nullptr;
  const OtherSeat* other = nullptr;
  const OtherSeat* leaver = nullptr;  // it stays for as long as it is relied on
  for (const OtherSeat& seat : seats) {
    if ((record.backup && record.backup->name == seat.name) || (must_store && !seat.stores))
      continue;
    if (seat.name == name_) {
      present = &seat;
    } else if (is_fit(seat) && (other == nullptr || is_loser(*other))) {
      other = &seat;
    } else if (seat.counts && seat.is_heard && seat.can_keep) {
      leaver = &seat;
    }
  }
  if (present != nullptr && present->counts) watch(last_cut);
  const bool is_useless = present == nullptr || stands_still();
  if (other == nullptr && is_useless) other = leaver;
  // A voter doesn't count until it has seen the new record, so the loser may have been asked first.
  const bool was_hasty = !is_useless && is_loser(*present) && kept_ == 0 && changes_in_vain_ == 0;
  if (other != nullptr && (is_useless || was_hasty || present->is_leaving)) {
    if (present != nullptr && is_useless)
      changes_in_vain_ = std::min(changes_in_vain_ + 1, kMostDoublings);
    return start(*other, record, last_cut);
  }
  // A silent keeper would park the guest, which a pair can serve with as soon as its disk is back.
  if (present == nullptr || (record.backup && !present->is_heard)) return stop();
  is_heard_ = present->is_heard;
  if (record.term() != term_) start(*present, record, last_cut);
}

void KeeperChoice::watch(uint64_t last_cut) {
  const store::KeptStatus before = std::exchange(status_, port_.kept_status());
  if (status_.kept.epoch == term_.epoch) kept_ = status_.kept.batch;
  lacks_cut_ = last_cut == cut_before_;
  if (status_.kept != before.kept) changes_in_vain_ = 0;
  if (status_.kept != before.kept || status_.delivered_bytes != before.delivered_bytes ||
      (kept_ >= last_cut && !is_troubled()))
    moved_at_ = clocks_.awake;
}

// Another keeper would first have to be sent all that has changed since the anchor.
bool KeeperChoice::stands_still() const {
  const auto bytes = static_cast<double>(status_.bytes_since_anchor.value_or(0));
  const auto change_takes = duration_cast<Duration>(1s * (bytes / kNewTailBytesPerSecond));
  return clocks_.awake >
         moved_at_ + std::max(kKeeperStandsStillAfter * (1 << changes_in_vain_), change_takes);
}

void KeeperChoice::start(const OtherSeat& seat, const Record& record, uint64_t last_cut) {
  term_ = record.term();
  port_.start_keeping(seat.address, term_);
  name_ = seat.name;
  seat_id_ = seat.id;
  status_ = {};
  kept_ = 0;
  cut_before_ = last_cut;
  lacks_cut_ = true;
  is_heard_ = seat.is_heard;
  moved_at_ = clocks_.awake;
}

void KeeperChoice::stop() {
  if (!is_on()) return;
  port_.stop_keeping();
  name_.clear();
  status_ = {};
  kept_ = 0;
}

}  // namespace abreast::replica
