#include "protocol/durable/durability.h"

#include "base/check.h"
#include "protocol/flow/tuning.h"

namespace abreast::replica {

// A machine that is there to join has dialled by then.
constexpr Duration kJoinerComesWithin = 1s;
// A loser loads so much of a keeper's log in about half a second.
constexpr uint64_t kQuicklyLoadedBytes = 512 << 20;
constexpr size_t kMostSavesAheadOfAnchor = 64;

static bool keeps_up(const Saved& saved) {
  return saved.state == DiskHealth::kPrompt || saved.state == DiskHealth::kNone;
}

static bool is_sound(const Saved& saved) {
  return saved.state <= DiskHealth::kLate || saved.state == DiskHealth::kNone;
}

std::optional<DiskHealth> Durability::absence_of(const Saved& saved) {
  if (is_sound(saved) && saved.state != DiskHealth::kCatchingUp) return std::nullopt;
  return saved.state;
}

// An anchor that a keeper's whole log has pinned is of no use to a disk that has yet to reach it,
// and that log may have been lost since.
std::optional<DiskHealth> Durability::partners_absence() const {
  if (!partners_) return std::nullopt;
  const bool lacks_anchor = partners_->state == DiskHealth::kLate && partners_->position < anchor_;
  return lacks_anchor ? DiskHealth::kCatchingUp : absence_of(*partners_);
}

uint64_t Durability::held_by(const Saved& saved, uint64_t by_guest) const {
  if (saved.state == DiskHealth::kNone) return by_guest;
  return saved.position.epoch == term_.epoch ? saved.position.batch : 0;
}

// A backup releases only what its guest has. The clearance may overtake the record that names it.
Saved Durability::follow(const store::Term& term, bool is_enrolled) {
  term_ = term;
  Saved saved = disk_.saved();
  saved.log_needs = log_.needs_checkpoint_of();
  disk_.set_awaited(clearance_.awaits_backups_disk != 0);
  const uint64_t own = held_by(saved, UINT64_MAX);
  const uint64_t by_commit = clearance_.through(is_enrolled ? own : 0);
  // The primary's log knows nothing of the gaps that comparing has made in this one.
  const uint64_t by_log = std::min(clearance_.with_backups_log, log_.synced_through(by_commit));
  safe_through_ = std::max(by_commit, by_log);
  const uint64_t cleared = std::min(by_commit, twin_has_);
  pin(cleared, own);
  return saved;
}

void Durability::on_partner(bool is_in_step) {
  const DiskHealth if_stored = is_in_step ? DiskHealth::kPrompt : DiskHealth::kCatchingUp;
  partners_ = {.state = settings_.stores ? if_stored : DiskHealth::kNone};
  twin_has_ = 0;
}

void Durability::on_partner_gone() {
  partners_.reset();
  is_paired_ = false;
  twin_has_ = 0;
  has_lost_partner_ = true;
}

void Durability::on_guest_consumed(const wire::Consumed& consumed) {
  readable_from_ = consumed.has_sole_file != 0 ? UINT64_MAX
                   : awaits_file()             ? consumed.batch
                                               : readable_from_;
}

void Durability::lead(const Situation& situation) {
  const Record& record = situation.record;
  // A partner would take a batch of an earlier epoch for a commit of this one.
  if (std::exchange(term_, record.term()) != record.term()) cleared_with_keeper_ = 0;
  is_paired_ = situation.is_paired;
  is_alone_ = situation.may_answer_alone && !is_paired_;
  const bool is_stored = !record.disks.empty() && !is_alone_;
  const bool partner_stores = is_paired_ && record.disk_of(record.backup.value().name) != nullptr;
  is_half_stored_ = is_stored && (!settings_.stores || (is_paired_ && !partner_stores));
  only_keeper_stores_ = is_stored && !settings_.stores && !partner_stores;
  keep_keeper(situation);

  const uint64_t own = held_by(disk_.saved(), UINT64_MAX);
  const uint64_t kept = is_alone_ ? UINT64_MAX : situation.files_are_held ? keeper_.kept() : 0;
  const uint64_t partners = is_paired_ ? held_by(*partners_, twin_has_) : 0;
  clearance_ = {
      .without_backup = std::min(own, kept), .primarys = own, .primarys_disk = disk_.saved().state};
  if (is_paired_) clearance_.with_backup = std::max(own, kept);
  if (is_half_stored_) {
    // A tail may build on a state that no disk has.
    const uint64_t on_disk =
        std::max(settings_.stores ? own : 0, keeper_.status().is_whole ? kept : 0);
    clearance_.without_backup = std::min(clearance_.without_backup, on_disk);
    if (!partner_stores) clearance_.with_backup = std::min(clearance_.with_backup, on_disk);
  }
  if (may_use_logs()) clearance_.with_backups_log = log_.synced_through();
  for (uint64_t* batch :
       {&clearance_.without_backup, &clearance_.with_backup, &clearance_.with_backups_log}) {
    if (!is_alone_ && (awaits_file() || *batch < readable_from_)) *batch = 0;
  }
  await_disks();

  // A partner may say anything.
  const uint64_t cleared = clearance_.through(std::min(partners, situation.last_cut));
  const bool twins_suffice =
      clearance_.with_backup == UINT64_MAX && !is_stored && partners_->state == DiskHealth::kNone;
  safe_through_ = twins_suffice ? UINT64_MAX : std::max(cleared, last_cleared_);
  if (cleared > last_cleared_ || situation.covered <= safe_through_ || logs_lead_on_from(cleared))
    moved_at_ = clocks_.awake;
  if (cleared == UINT64_MAX) return;
  ABREAST_CHECK(cleared <= situation.last_cut);
  last_cleared_ = std::max(last_cleared_, cleared);
  // What a keeper has cleared stays so after it has stopped.
  if (keeper_.is_on()) cleared_with_keeper_ = std::max(cleared_with_keeper_, cleared);
  clearance_.without_backup = std::max(clearance_.without_backup, cleared_with_keeper_);
  const uint64_t whole_elsewhere =
      std::max(std::min(partners, twin_has_), keeper_.status().is_whole ? keeper_.kept() : 0);
  pin(cleared, whole_elsewhere);
}

void Durability::keep_keeper(const Situation& situation) {
  // One that has caught up and is not enrolled may never be, as when its seat can't hear the third.
  if (situation.has_joiner && (is_paired_ || twin_has_ == 0)) joiner_expected_at_ = clocks_.awake;
  if (wants_keeper(situation)) {
    keeper_.advance(situation.record, situation.seats, situation.last_cut,
                    /*must_store=*/is_half_stored_);
  } else {
    keeper_.stop();
  }
  // Until it is whole a second machine's loss would take the state, so a loser that is to stop
  // waits.
  const auto could_join = [](const OtherSeat& seat) { return seat.runs_guest && is_fit(seat); };
  const bool is_awaited = std::ranges::any_of(situation.seats, &OtherSeat::is_leaving) &&
                          std::ranges::none_of(situation.seats, could_join);
  const bool no_joiner_comes =
      !situation.has_joiner &&
      (is_awaited || (clocks_.awake > joiner_expected_at_ + kJoinerComesWithin &&
                      !base_would_delay_loser(situation.seats)));
  const bool grows = keeper_.is_on() && (no_joiner_comes || is_half_stored_);
  if (std::exchange(grows_tail_, grows) != grows) environment_.grow_tail(grows);
}

// This machine may be the sick one. A loser that lives has the image already, and would have to
// fetch the base too, since the commits lie between its parts.
bool Durability::base_would_delay_loser(std::span<const OtherSeat> seats) const {
  const store::KeptStatus& kept = keeper_.status();
  return kept.image_bytes > kQuicklyLoadedBytes && kept.delivered_bytes < kQuicklyLoadedBytes &&
         std::ranges::any_of(seats, &OtherSeat::hears_standby);
}

bool Durability::wants_keeper(const Situation& situation) {
  const std::optional<uint64_t> since_anchor = environment_.kept_status().bytes_since_anchor;
  anchor_is_old_ = is_paired_ && since_anchor > tuning::kMostBytesSinceAnchor;
  if (!situation.makes_commits || disk_.saved().state == DiskHealth::kCatchingUp)
    joiner_expected_at_ = clocks_.awake;
  if (settings_.mode == Mode::kSolo || situation.record.epoch == 0 || situation.makes_way)
    return false;
  if (only_keeper_stores_) return keeper_.is_on() || situation.makes_commits;
  if (is_paired_ && keeps_up(disk_.saved()) && keeps_up(*partners_)) return false;
  return keeper_.is_on() ||
         (situation.makes_commits && (since_anchor || !awaits_joiner(situation.seats)));
}

// With no anchor a keeper needs the whole image, unless it has that. A joiner takes no longer, and
// may have most of it.
bool Durability::awaits_joiner(std::span<const OtherSeat> seats) const {
  const auto is_whole = [](const OtherSeat& seat) { return seat.is_heard && seat.tail.is_whole; };
  const auto may_join = [](const OtherSeat& seat) { return seat.is_heard && seat.runs_guest; };
  const bool all_are_seated = seats.size() + 1 == kSeats;
  if (std::ranges::any_of(seats, is_whole) ||
      (all_are_seated && std::ranges::none_of(seats, may_join)))
    return false;
  return !has_lost_partner_ && clocks_.awake < joiner_expected_at_ + kJoinerComesWithin &&
         is_sound(disk_.saved()) && (!partners_ || is_sound(*partners_));
}

// A disk that is not awaited may leave checkpoints out, and so never holds the guest up.
void Durability::await_disks() {
  const Saved& own = disk_.saved();
  const bool partner_keeps_up = partners_ && keeps_up(*partners_);
  disk_.set_awaited(keeps_up(own) || !(keeper_.stands_in() && is_paired_ && partner_keeps_up));
  clearance_.awaits_backups_disk = partner_keeps_up || !(keeper_.stands_in() && keeps_up(own));
}

bool Durability::may_use_logs() const {
  const auto logs = [](const Saved& saved) {
    return saved.state == DiskHealth::kPrompt || saved.state == DiskHealth::kLate;
  };
  return is_paired_ && !keeper_.is_on() && logs(disk_.saved()) && logs(*partners_);
}

void Durability::pin(uint64_t cleared, uint64_t whole_on_second) {
  if (cleared != 0) cleared_ = std::max(cleared_, commit_of(cleared));
  // A joiner may yet go on from the last that it has confirmed.
  const uint64_t lasting = partners_ ? std::min(cleared, twin_has_) : cleared;
  if (lasting != 0 && commit_of(lasting) > way_back_)
    environment_.pin_cleared(way_back_ = commit_of(lasting));
  const uint64_t anchor = last_saved_by_primary(std::min(whole_on_second, lasting));
  if (anchor != 0 && commit_of(anchor) > anchor_)
    environment_.pin_anchor(anchor_ = commit_of(anchor));
}

// The primary's disk may leave commits out, and the next that it has could be from after a revert.
// So the anchor is one that it has saved. This gives each only once, and otherwise 0.
uint64_t Durability::last_saved_by_primary(uint64_t through) {
  if (clearance_.primarys == UINT64_MAX) return through;
  const store::Position saved = commit_of(clearance_.primarys);
  if (primarys_saved_.size() == kMostSavesAheadOfAnchor) primarys_saved_.pop_back();
  if (primarys_saved_.empty() || primarys_saved_.back() < saved) primarys_saved_.push_back(saved);
  uint64_t last = 0;
  for (; !primarys_saved_.empty() && primarys_saved_.front() <= commit_of(through);
       primarys_saved_.pop_front()) {
    if (primarys_saved_.front().leads_to(saved)) last = primarys_saved_.front().batch;
  }
  return last;
}

}  // namespace abreast::replica
