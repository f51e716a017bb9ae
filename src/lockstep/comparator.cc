#include "lockstep/comparator.h"

#include "base/planted.h"

namespace abreast::lockstep {

// Each guest keeps to the limit by itself, but between checkpoints they may hold different
// connections, and those that one has closed stay until the other has.
constexpr size_t kSlotsPerConnection = 4;

Comparator::Comparator(Outlet& outlet, size_t max_connections)
    : outlet_(outlet), max_connections_(max_connections) {}

template <typename Change>
void Comparator::update(Slot& slot, Change change) {
  if (changed_) [[unlikely]] {
    changed_->insert(slot.incarnation);
  }
  if (doubting_) [[unlikely]] {
    doubt_once(slot);
  }
  Connection& connection = slot.connection;
  held_bytes_ -= connection.held_bytes();
  // commit() visits only the unsettled. The others catch up here, before they are next used.
  if (std::exchange(slot.commit_seen, commits_) != commits_) connection.follow_primary();
  bool had_diverged = connection.diverged();
  change(connection);
  if (mode_ == Mode::kAlone || planted(Bug::kEarlyRelease)) connection.follow_primary();
  held_bytes_ += connection.held_bytes();

  if (connection.diverged() && !had_diverged) {
    ++miscompares_;
    if (divergences_.size() < kMaxDivergences) {
      divergences_.push_back(connection.divergence(slot.incarnation));
    }
    needs_checkpoint_ = true;
  }
  set_unsettled(slot, !connection.settled());
  if (slot.ready) return;
  if (connection.has_output()) {
    slot.ready = true;
    ready_.push_back(&slot);
  } else if (connection.finished()) {
    close(slot);
  }
}

void Comparator::take(Side side, const Report& report, Bytes payload, Time made_at) {
  uint64_t batch = consumed_[side] + 1;
  if (report.incarnation == 0) {
    stray_resets_.take(side, batch, report);
    if (mode_ == Mode::kAlone) stray_resets_.follow_primary();
    return;
  }
  Slot* slot = find_or_open(side, report);
  if (slot == nullptr) return;
  update(*slot, [&](Connection& connection) {
    Position before = connection.reach(side);
    connection.take(side, report, payload, outlet_);
    Position reach = connection.reach(side);
    if (made_at != Time{} && slot->timed_end == 0 && !payload.empty() && reach > before) {
      slot->timed_end = reach - (report.has(wire::kFin) ? 1 : 0);
      slot->timed_from = made_at;
    }
    if (mode_ != Mode::kCompare || reach <= std::max(before, connection.reach(other(side)))) return;
    if (consumed_[other(side)] >= batch) {
      connection.expect(other(side), reach);
    } else {
      expected_of_[other(side)].push_back({slot, slot->incarnation, reach, batch});
    }
  });
}

void Comparator::consumed(Side side, uint64_t batch) {
  consumed_[side] = batch;
  stray_resets_.expire(side, batch);
  std::deque<Expectation>& queue = expected_of_[side];
  for (; !queue.empty() && queue.front().batch <= batch; queue.pop_front()) {
    const Expectation& due = queue.front();
    if (due.slot->incarnation != due.incarnation) continue;
    if (due.slot->place_in_unsettled == kNowhere) continue;
    update(*due.slot, [&](Connection& connection) { connection.expect(side, due.position); });
  }
}

void Comparator::commit(Mode from_now_on) {
  ++commits_;
  while (!unsettled_.empty()) update(*unsettled_.back().slot, [](Connection&) {});
  for (auto& queue : expected_of_) queue.clear();
  stray_resets_.follow_primary();
  consumed_[kBackup] = consumed_[kPrimary];
  needs_checkpoint_ = false;
  mode_ = from_now_on;
}

void Comparator::release(Time now) {
  while (!ready_.empty() && outlet_.has_room()) {
    Slot& slot = *ready_.front();
    ready_.pop_front();
    slot.ready = false;
    update(slot, [&](Connection&) { release_one(slot, now); });
  }
  stray_resets_.release(outlet_);
}

void Comparator::release_one(Slot& slot, Time now) {
  Connection& connection = slot.connection;
  Position ack = connection.released_ack();
  connection.release(outlet_);
  if (slot.timed_end != 0 && connection.released_end() >= slot.timed_end) {
    slot.timed_end = 0;
    measures_.held.add(now - slot.timed_from);
  }
  if (slot.unheard && connection.released_ack() > ack) [[unlikely]] {
    slot.unheard = false;
    ++measures_.inherited_heard;
  }
}

void Comparator::look_for_stuck(Time now) {
  if (mode_ != Mode::kCompare) return;
  auto [behind, ahead] = std::minmax(consumed_[kPrimary], consumed_[kBackup]);
  for (Unsettled& waiting : unsettled_) {
    uint64_t progress = waiting.slot->connection.progress();
    if (progress != waiting.progress) {
      waiting = {waiting.slot, progress, ahead, now};
    } else if (behind < waiting.batch) {
      waiting.since = now;  // lag is not divergence
    } else if (now - waiting.since >= kStuckAfter) {
      needs_checkpoint_ = true;
    }
  }
}

bool Comparator::needs_checkpoint() const {
  if (mode_ == Mode::kHold) return !unsettled_.empty() || stray_resets_.holding();
  return needs_checkpoint_;
}

// A second connection on one tuple is left alone: it is rare, and only a timer is at stake.
void Comparator::doubt_once(Slot& slot) {
  if (doubted_.try_emplace(slot.connection.tuple().packed(), slot.incarnation).second) {
    slot.connection.doubt_echo();
  }
}

void Comparator::hear(const wire::Segment& segment) {
  wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
  auto found = doubted_.find(tuple.packed());
  Slot* slot = found == doubted_.end() ? nullptr : find(found->second);
  if (slot != nullptr) update(*slot, [&](Connection& connection) { connection.hear(segment); });
}

bool Comparator::ask_again() {
  doubting_ = false;
  bool asked = false;
  for (const auto& [tuple, incarnation] : doubted_) {
    Slot* slot = find(incarnation);
    if (slot != nullptr) asked |= slot->connection.ask_again(outlet_);
  }
  return asked;
}

void Comparator::trust_timestamps() {
  doubting_ = false;
  for (const auto& [tuple, incarnation] : std::exchange(doubted_, {})) {
    Slot* slot = find(incarnation);
    if (slot != nullptr) update(*slot, [](Connection& connection) { connection.trust_echo(); });
  }
}

Comparator::Slot* Comparator::find(Incarnation incarnation) const {
  auto found = index_.find(incarnation);
  return found == index_.end() ? nullptr : found->second;
}

Comparator::Slot* Comparator::find_or_open(Side side, const Report& report) {
  if (Slot* slot = find(report.incarnation)) return slot;
  bool inherited = mode_ == Mode::kAlone && side == kPrimary;
  if (report.kind == Report::Kind::kClosed || !(report.has(wire::kSyn) || inherited))
    return nullptr;
  Slot* slot = open(report.incarnation, Connection(report));
  return report.has(wire::kSyn) ? slot : count_as_inherited(slot);
}

Comparator::Slot* Comparator::count_as_inherited(Slot* slot) {
  if (slot == nullptr) return nullptr;
  slot->unheard = true;
  ++measures_.inherited;
  return slot;
}

Comparator::Slot* Comparator::open(Incarnation incarnation, Connection connection) {
  if (index_.size() >= kSlotsPerConnection * max_connections_) return nullptr;
  if (free_.empty()) free_.push_back(&slots_.emplace_back());
  Slot* slot = free_.back();
  free_.pop_back();
  *slot = {incarnation, std::move(connection), commits_};
  index_.emplace(incarnation, slot);
  return slot;
}

void Comparator::close(Slot& slot) {
  held_bytes_ -= slot.connection.held_bytes();
  index_.erase(slot.incarnation);
  slot = Slot{};
  free_.push_back(&slot);
}

std::vector<Incarnation> Comparator::take_changed() {
  std::vector<Incarnation> changed;
  if (changed_) {
    changed.assign(changed_->begin(), changed_->end());
  } else {
    for (const auto& [incarnation, slot] : index_) changed.push_back(incarnation);
  }
  changed_.emplace();
  return changed;
}

std::optional<Summary> Comparator::summary(Incarnation incarnation) const {
  auto found = index_.find(incarnation);
  if (found == index_.end()) return Summary{.incarnation = incarnation, .gone = 1};
  const Slot& slot = *found->second;
  if (slot.ready || slot.place_in_unsettled != kNowhere) return std::nullopt;
  return slot.connection.summary(incarnation);
}

bool Comparator::inherit(const Summary& summary) {
  if (auto found = index_.find(summary.incarnation); found != index_.end()) {
    close(*found->second);
    --measures_.inherited;
  }
  if (summary.gone != 0) return true;
  return summary.is_sound() &&
         count_as_inherited(open(summary.incarnation, Connection(summary))) != nullptr;
}

void Comparator::set_unsettled(Slot& slot, bool unsettled) {
  if (unsettled == (slot.place_in_unsettled != kNowhere)) return;
  if (unsettled) {
    slot.place_in_unsettled = static_cast<uint32_t>(unsettled_.size());
    unsettled_.push_back({&slot});
    return;
  }
  unsettled_.back().slot->place_in_unsettled = slot.place_in_unsettled;
  unsettled_[slot.place_in_unsettled] = unsettled_.back();
  unsettled_.pop_back();
  slot.place_in_unsettled = kNowhere;
}

}  // namespace abreast::lockstep
