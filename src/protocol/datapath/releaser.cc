#include "protocol/datapath/releaser.h"

#include "protocol/flow/tuning.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {
namespace {

using lockstep::Comparator;
using lockstep::kBackup;
using lockstep::kPrimary;

constexpr Duration kLookForStuckEvery = 50ms;

// An entry of the output that follows a cut: a report and its payload, the end of a batch, or
// another cut.
struct Kept {
  static constexpr uint64_t kCut = UINT64_MAX;

  uint64_t consumed = 0;  // 0 for a report
  uint64_t payload_bytes = 0;
};

}  // namespace

Releaser::Releaser(Comparator& comparator, RecentResets& resets, const Clocks& clocks, Mode mode,
                   OutputLog* output_log)
    : comparator_(comparator),
      resets_(resets),
      clocks_(clocks),
      output_log_(output_log),
      mode_(mode) {}

void Releaser::on_input(Bytes batch, Duration waited) {
  if (!rto_recovery_ || !rto_recovery_->under_way()) return;
  wire::BatchReader(batch).for_each_packet([&](const wire::InPacket&, const wire::Packet& packet) {
    rto_recovery_->on_segment(packet.segment, clocks_.now, waited);
  });
}

bool Releaser::on_primarys(const Reports& reports) {
  active_at_[kPrimary] = clocks_.now;
  const bool keeps = phase_ == Phase::kPastCut;
  decoder_.prefetch(reports.bytes);
  for (Reader reader(reports.bytes); !reader.done();) {
    auto entry = decoder_.take(reader);
    if (!entry) return false;
    if (!keeps) {
      take_primarys(entry->report, entry->payload);
      continue;
    }
    append(after_cut_, bytes_of(Kept{.payload_bytes = entry->payload.size()}));
    append(after_cut_, bytes_of(entry->report));
    append(after_cut_, entry->payload);
  }
  if (reports.consumed == 0) return true;
  keeps ? append(after_cut_, bytes_of(Kept{.consumed = reports.consumed}))
        : note_primarys_consumed(reports.consumed);
  return true;
}

void Releaser::note_primarys_consumed(uint64_t batch) {
  primarys_batch_ = batch;
  comparator_.consumed(kPrimary, batch);
}

void Releaser::take_primarys(lockstep::Report report, Bytes payload) {
  latest_batch_ = std::max(latest_batch_, primarys_batch_ + 1 + report.batches_ahead);
  primarys_resets_.note(report, clocks_.now);
  match_reset(report, 1);
  // Before the first cut come only the RSTs of connections that the table no longer has.
  if (phase_ == Phase::kJoining) report.incarnation = 0;
  const uint64_t fresh = comparator_.fresh_segments();
  comparator_.take(kPrimary, report, payload);
  if (output_log_ != nullptr)
    output_log_->on_output(primarys_batch_ + 1, report, payload,
                           comparator_.fresh_segments() != fresh);
}

void Releaser::match_reset(const lockstep::Report& report, int count) {
  if (!report.has(wire::kRst) || report.incarnation == 0) return;
  // At the limit it stays full, until the next commit.
  if (unmatched_resets_.size() == RecentResets::kMostKept) return;
  const std::tuple key{report.incarnation, report.sequence.value, report.ack.value};
  if ((unmatched_resets_[key] += count) == 0) unmatched_resets_.erase(key);
}

void Releaser::on_own(const Output& output) {
  active_at_[kBackup] = clocks_.now;
  resets_.note(output.report, clocks_.now);
  match_reset(output.report, -1);
  comparator_.take(kBackup, output.report, output.payload);
}

void Releaser::on_own_consumed(uint64_t batch) {
  active_at_[kBackup] = clocks_.now;
  comparator_.consumed(kBackup, batch);
}

void Releaser::on_cut() {
  if (std::exchange(phase_, Phase::kPastCut) == Phase::kPastCut)
    append(after_cut_, bytes_of(Kept{.consumed = Kept::kCut}));
}

Comparator::Differences Releaser::differences() {
  if (auto found = comparator_.differences(); !found.primary_owes_answers) return found;
  Reader reader(Bytes(after_cut_).subspan(std::exchange(previewed_bytes_, after_cut_.size())));
  while (auto kept = reader.take<Kept>()) {
    if (kept->consumed == 0) comparator_.preview(*reader.take<lockstep::Report>());
    reader.take_bytes(kept->payload_bytes);
  }
  return comparator_.differences();
}

void Releaser::adopt_resets() {
  resets_.restore(primarys_resets_.perhaps_lost(clocks_.now), clocks_.now);
  primarys_resets_ = {};
  unmatched_resets_.clear();
}

void Releaser::set_mode(Mode mode) {
  if (std::exchange(mode_, mode) == mode || !rto_recovery_) return;
  rto_recovery_->end();
  rto_recovery_.reset();
  active_at_[kBackup] = clocks_.now;
}

void Releaser::commit(uint64_t batch) {
  phase_ = Phase::kComparing;
  if (!rto_recovery_) rto_recovery_.emplace(comparator_, clocks_.now);
  adopt_resets();
  note_primarys_consumed(batch);
  latest_committed_batch_ = latest_batch_;
  comparator_.commit(mode_ == Mode::kLockstep ? Comparator::Mode::kCompare
                                              : Comparator::Mode::kHold);
}

void Releaser::compare_kept() {
  Reader reader(after_cut_);
  while (auto kept = reader.take<Kept>()) {
    if (kept->consumed == Kept::kCut) {
      phase_ = Phase::kPastCut;
      break;
    }
    if (kept->consumed != 0) {
      note_primarys_consumed(kept->consumed);
      continue;
    }
    auto report = reader.take<lockstep::Report>();
    take_primarys(*report, *reader.take_bytes(kept->payload_bytes));
  }
  after_cut_.erase(after_cut_.begin(), after_cut_.end() - std::ssize(reader.rest()));
  previewed_bytes_ = 0;
}

Time Releaser::advance(bool has_lease, Health primarys_health) {
  if (!rto_recovery_) return Time::max();
  const Time now = clocks_.now;
  // A guest that is stuck holds all output, as the lack of a lease does.
  const bool guest_is_silent =
      mode_ == Mode::kLockstep && now >= std::ranges::min(active_at_) + tuning::kGuestIsSilentAfter;
  const bool serves = has_lease && !guest_is_silent;
  // A sick primary makes no checkpoint, so a RST that miscompared waits for as long as that lasts.
  const bool holds_resets = !serves || primarys_health != Health::kHealthy;
  if (Duration step = now - std::exchange(advanced_at_, now); holds_resets) {
    resets_.note_outage(step);
    primarys_resets_.note_outage(step);
  }
  // In periodic mode no input comes here, so an ACK would wait in vain for a fresh timestamp.
  if (mode_ == Mode::kLockstep) rto_recovery_->advance(now, serves);
  if (now >= next_look_for_stuck_) {
    next_look_for_stuck_ = now + kLookForStuckEvery;
    comparator_.look_for_stuck(clocks_.awake);
  }
  if (!has_lease) return Time::max();
  comparator_.release(now);
  return comparator_.has_output() ? now + tuning::kRetrySendingAfter : Time::max();
}

bool Releaser::drain() {
  if (rto_recovery_) rto_recovery_->end();
  return phase_ == Phase::kComparing && comparator_.at_rest();
}

}  // namespace abreast::replica
