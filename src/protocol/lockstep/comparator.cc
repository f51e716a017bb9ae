#include "protocol/lockstep/comparator.h"

namespace abreast::lockstep {

// Each guest keeps to the limit by itself, but between checkpoints they may hold different
// connections, and those that one has closed stay until the other has.
constexpr size_t kSlotsPerConnection = 4;

Comparator::Comparator(Outlet& outlet, size_t max_connections)
    : outlet_(outlet), max_connections_(max_connections) {}

template <typename Change>
void Comparator::update(Slot& slot, Change change) {
  if (doubting_) [[unlikely]] {
    doubt_once(slot);
  }
  Connection& connection = slot.connection;
  ABREAST_CHECK(slot.incarnation != 0 && held_bytes_ >= connection.held_bytes());
  held_bytes_ -= connection.held_bytes();
  // commit() visits only the unsettled. The others catch up here, before they are next used.
  if (std::exchange(slot.commit_seen, commits_) != commits_) connection.follow_primary();
  if (slot.copy == Copy::kCurrent) slot.copy = Copy::kStale;
  bool had_diverged = connection.diverged();
  change(connection);
  if (mode_ == Mode::kAlone) connection.follow_primary();
  held_bytes_ += connection.held_bytes();

  if (connection.diverged() && !had_diverged)
    note_miscompare(connection.divergence(slot.incarnation));
  set_unsettled(slot, !connection.settled());
  if (connection.has_output()) {
    queue_output(slot);
  } else if (!slot.places.any() && connection.finished()) {
    close(slot);
  }
}

void Comparator::note_miscompare(const Divergence& divergence) {
  ++miscompares_;
  if (divergences_.size() < kMaxDivergences) divergences_.push_back(divergence);
  needs_checkpoint_ = true;
}

void Comparator::queue_output(Slot& slot) {
  const Connection& connection = slot.connection;
  if ((ready_.is_backed_up() || !syn_acks_.empty()) && connection.has_only_syn_ack()) {
    if (slot.places.any()) return;
    slot.places.in_syn_acks = true;
    return syn_acks_.add(connection.tuple().client, &slot);
  }
  ready_.add(slot);
  if (ready_.is_backed_up() && connection.gains_nothing_by_waiting()) ready_.hasten(slot);
}

void Comparator::take(Side side, const Report& report, Bytes payload) {
  uint64_t batch = consumed_[side] + 1 + report.batches_ahead;
  if (report.is_datagram()) [[unlikely]] {
    datagrams_.take(side, batch, report.tuple, payload);
    if (mode_ == Mode::kAlone) datagrams_.follow_primary();
    return;
  }
  if (report.incarnation == 0) {
    stray_resets_.take(side, batch, report);
    if (mode_ == Mode::kAlone) stray_resets_.follow_primary();
    return;
  }
  // A connection leaves the table only once its end is agreed, so this says nothing new.
  if (report.has(wire::kRst) && side == kPrimary && mode_ != Mode::kAlone &&
      find(report.incarnation) == nullptr) {
    Report repeat = report;
    repeat.flags = wire::kRst;  // its ACK was never compared
    return stray_resets_.repeat(repeat);
  }
  Slot* slot = find_or_open(side, report);
  if (slot == nullptr) return;
  if (side == kPrimary && report.is_drawn != 0) {
    if (drawn_.size() < kMaxDrawnRepeats)
      drawn_.push_back({report, {payload.begin(), payload.end()}, ready_.turns_given()});
  } else if (side == kPrimary && report.has(wire::kSyn) && slot->connection.has_released_syn() &&
             !wire::is_dialled(report.incarnation)) {
    repeated_syn_acks_.add_if_room(report.tuple.client, report, kMaxRepeatedSynAcks);
  }
  update(*slot, [&](Connection& connection) {
    // What a promoted guest had sent counts as released, and it is about to send that again.
    if (report.kind == Report::Kind::kQuiet && mode_ == Mode::kAlone &&
        connection.is_behind(side, report)) [[unlikely]] {
      connection = Connection(report);
    }
    Position before = connection.reach(side);
    connection.take(side, report, payload, outlet_);
    Position reach = connection.reach(side);
    bool is_new = reach > before || (payload.empty() && report.kind == Report::Kind::kSegment);
    new_segments_ += side == kPrimary && is_new ? 1 : 0;
    fresh_segments_ += side == kPrimary && reach > before ? 1 : 0;
    if (connection.has_unsent(side)) with_unsent_[side].push_back(slot);
    if (mode_ != Mode::kCompare || reach <= std::max(before, connection.reach(other(side)))) return;
    if (consumed_[other(side)] >= batch) {
      connection.expect(other(side), reach);
    } else {
      expected_of_[other(side)].push_back({slot, slot->incarnation, reach, batch});
    }
  });
}

void Comparator::prefetch(std::span<const Incarnation> connections) const {
  for (Incarnation each : connections) index_.prefetch(each);
  for (Incarnation each : connections) {
    if (const Slot* slot = find(each)) prefetch_to_write(slot, sizeof(Slot));
  }
}

void Comparator::consumed(Side side, uint64_t batch) {
  consumed_[side] = batch;
  stray_resets_.expire(side, batch);
  if (!datagrams_.empty() && mode_ == Mode::kCompare) expire_datagrams();
  for (Slot* slot : with_unsent_[side]) {
    if (!slot->connection.has_unsent(side)) continue;
    update(*slot, [&](Connection& connection) { connection.note_blocked(side); });
  }
  with_unsent_[side].clear();
  std::deque<Expectation>& queue = expected_of_[side];
  for (; !queue.empty() && queue.front().batch <= batch; queue.pop_front()) {
    const Expectation& due = queue.front();
    if (due.slot->incarnation != due.incarnation) continue;
    if (due.slot->place_in_unsettled == kNowhere) continue;
    update(*due.slot, [&](Connection& connection) { connection.expect(side, due.position); });
  }
}

void Comparator::expire_datagrams() {
  if (auto tuple = datagrams_.expire(compared_batch()))
    note_miscompare({.tuple = *tuple, .cause = Cause::kDatagram});
}

void Comparator::commit(Mode from_now_on) {
  ++commits_;
  while (!unsettled_.empty()) update(*unsettled_.back().slot, [](Connection&) {});
  for (auto& queue : expected_of_) queue.clear();
  with_unsent_[kBackup].clear();
  stray_resets_.follow_primary();
  datagrams_.follow_primary();
  consumed_[kBackup] = consumed_[kPrimary];
  needs_checkpoint_ = false;
  mode_ = from_now_on;
}

void Comparator::promote_backup() {
  trust_timestamps();
  ready_ = {};
  drawn_.clear();
  syn_acks_ = {};
  repeated_syn_acks_ = {};
  measures_ = {};
  for (Slot& slot : slots_) {
    slot.places = {};
    if (slot.incarnation == 0) continue;
    update(slot, [](Connection& connection) { connection.promote_backup(); });
    if (slot.incarnation != 0) count_as_inherited(&slot);
  }
  with_unsent_ = {};
  stray_resets_ = {};
  datagrams_ = {};
  divergences_.clear();
  consumed_[kPrimary] = consumed_[kBackup];
  commit(Mode::kAlone);
}

void Comparator::release(Time now) {
  release_drawn_repeats();
  // Room may come one frame at a time, so the strangers' turn is kept until there is some.
  auto has_room = [&] {
    for (; strangers_frames_ > 0 && outlet_.has_room(); --strangers_frames_)
      release_to_a_stranger();
    return outlet_.has_room();
  };
  ready_.serve(now, has_room, [&](Slot& slot) {
    size_t frames = 0;
    update(slot, [&](Connection&) { frames = release_one(slot); });
    release_drawn_repeats();
    stray_resets_.release_repeats(outlet_);
    release_datagrams(frames);
    strangers_frames_ = has_output_for_strangers() ? frames : 0;
    return frames;
  });
  stray_resets_.release_repeats(outlet_);
  while (ready_.empty() && has_output_for_strangers() && outlet_.has_room()) {
    strangers_frames_ = 0;
    release_to_a_stranger();
    release_datagrams(1);
  }
  release_datagrams(SIZE_MAX);
}

void Comparator::release_datagrams(size_t most) {
  for (; datagrams_.has_output() && most > 0 && outlet_.has_room(); --most)
    datagrams_.release_one(outlet_);
}

// A flood of SYNs draws many times as many repeats as first SYN-ACKs, so those go last. A real
// client that has missed its SYN-ACK repeats its SYN, and what that draws doesn't wait here.
void Comparator::release_to_a_stranger() {
  is_resets_turn_ = !is_resets_turn_ || (syn_acks_.empty() && repeated_syn_acks_.empty());
  if (is_resets_turn_ && stray_resets_.has_output()) {
    stray_resets_.release_one(outlet_);
  } else if (!syn_acks_.empty()) {
    Slot& slot = *syn_acks_.take();
    slot.places.in_syn_acks = false;
    update(slot, [&](Connection&) { release_one(slot); });
  } else if (!repeated_syn_acks_.empty()) {
    resend(repeated_syn_acks_.take(), {});
  }
}

void Comparator::release_drawn_repeats() {
  for (;
       !drawn_.empty() && drawn_.front().after_turn <= ready_.turns_served() && outlet_.has_room();
       drawn_.pop_front()) {
    resend(drawn_.front().report, drawn_.front().payload);
  }
}

void Comparator::resend(const Report& report, Bytes payload) {
  Slot* slot = find(report.incarnation);
  if (slot == nullptr) return;
  update(*slot, [&](Connection& connection) { connection.resend(report, payload, outlet_); });
}

// Says about how many frames that took.
size_t Comparator::release_one(Slot& slot) {
  Connection& connection = slot.connection;
  const size_t held = connection.held_bytes();
  Position ack = connection.released_ack();
  if (ready_.is_backed_up()) connection.drop_needless_duplicates();
  connection.release(outlet_);
  if (slot.unheard && connection.released_ack() > ack) [[unlikely]] {
    slot.unheard = false;
    ++measures_.inherited_heard;
  }
  return 1 + (held - connection.held_bytes()) / connection.mss();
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
  if (mode_ == Mode::kHold)
    return !unsettled_.empty() || stray_resets_.holding() || datagrams_.holding();
  return needs_checkpoint_;
}

Comparator::Differences Comparator::differences() const {
  Differences found{.has_others = datagrams_.differ()};
  for (const Unsettled& each : unsettled_) {
    const Connection& connection = each.slot->connection;
    if (connection.owes_answer(kPrimary)) {
      found.primary_owes_answers = true;
    } else if (connection.diverged()) {
      found.has_others = true;
      found.backup_owes_answers |= connection.owes_answer(kBackup);
      found.primary_has_dropped_client |= connection.primary_has_dropped_client();
    }
  }
  return found;
}

void Comparator::preview(const Report& report) {
  if (Slot* slot = find(report.incarnation)) slot->connection.note_answer(kPrimary, report);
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

void Comparator::ask_some(size_t count) {
  for (size_t left = slots_.size(); left > 0 && count > 0; --left) {
    last_asked_ = (last_asked_ + 1) % slots_.size();
    const Slot& slot = slots_[last_asked_];
    if (slot.incarnation != 0 && slot.connection.ask(outlet_)) --count;
  }
}

bool Comparator::is_reply(Incarnation incarnation, const wire::Segment& segment) const {
  const Slot* slot = find(incarnation);
  return slot != nullptr && slot->connection.is_reply(segment);
}

Comparator::Slot* Comparator::find(Incarnation incarnation) const {
  Slot* const* found = index_.find(incarnation);
  return found == nullptr ? nullptr : *found;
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
  index_.set(incarnation, slot);
  return slot;
}

void Comparator::close(Slot& slot) {
  ABREAST_CHECK(slot.place_in_unsettled == kNowhere);
  held_bytes_ -= slot.connection.held_bytes();
  if (slot.copy != Copy::kNone)
    forgotten_.push_back({.incarnation = slot.incarnation, .news = Summary::News::kForgotten});
  index_.erase(slot.incarnation);
  slot = Slot{};
  free_.push_back(&slot);
}

void Comparator::count_all_as_inherited() {
  measures_ = {};
  for (Slot& slot : slots_) {
    if (slot.incarnation != 0) count_as_inherited(&slot);
  }
}

void Comparator::begin_copy() {
  for (Slot& slot : slots_) slot.copy = Copy::kNone;
  forgotten_.clear();
}

Summary Comparator::news_of(const Slot& slot) {
  Summary summary = slot.connection.summary(slot.incarnation);
  summary.news = slot.copy == Copy::kNone ? Summary::News::kFirst : Summary::News::kChanged;
  return summary;
}

std::vector<Summary> Comparator::copy_more(size_t slots) {
  std::vector<Summary> news = std::exchange(forgotten_, {});
  for (size_t left = std::min(slots, slots_.size()); left > 0; --left) {
    next_to_copy_ = (next_to_copy_ + 1) % slots_.size();
    Slot& slot = slots_[next_to_copy_];
    if (slot.copy == Copy::kCurrent || slot.incarnation == 0 || slot.connection.held_bytes() != 0)
      continue;
    news.push_back(news_of(slot));
    slot.copy = Copy::kCurrent;
  }
  return news;
}

std::vector<Summary> Comparator::summaries() const {
  ABREAST_CHECK(at_rest());
  std::vector<Summary> news = forgotten_;
  for (const Slot& slot : slots_) {
    if (slot.copy != Copy::kCurrent && slot.incarnation != 0) news.push_back(news_of(slot));
  }
  return news;
}

bool Comparator::inherit(const Summary& summary) {
  Slot* known = find(summary.incarnation);
  if ((known == nullptr) != (summary.news == Summary::News::kFirst)) return false;
  if (known != nullptr) {
    if (known->places.any() || known->place_in_unsettled != kNowhere) return false;
    close(*known);
  }
  return summary.news == Summary::News::kForgotten ||
         (summary.is_sound() && open(summary.incarnation, Connection(summary)) != nullptr);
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
