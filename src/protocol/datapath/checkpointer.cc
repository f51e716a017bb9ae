#include "protocol/datapath/checkpointer.h"

#include "base/check.h"
#include "protocol/flow/tuning.h"

namespace abreast::replica {

Checkpointer::Checkpointer(ImagePort& image, Guest& guest, const Clocks& clocks,
                           const Settings& settings, Batcher& batcher, const Peer& peer,
                           const Controller& controller, Counts& counts, Start start)
    : image_(image),
      guest_(guest),
      clocks_(clocks),
      settings_(settings),
      batcher_(batcher),
      peer_(peer),
      counts_(counts),
      controller_(controller) {
  if (start == Start::kCopying) {
    image_.start_sending_image(peer.epoch());
    image_.prepare_cut();
    return;
  }
  image_.reverse_image(peer.epoch());
  last_cut_ = last_confirmed_ = 1;
  if (settings.mode == Mode::kLockstep) batcher.start_mirroring();
  step_ = Step::kIdle;
}

// Older output may turn out to need a checkpoint that is under way for some other reason.
void Checkpointer::count_wait() {
  if (!needed_) return;
  holding_since_ = holding_since_.value_or(clocks_.awake);
  head_start_ = std::max(head_start_, *holding_since_ - needed_since_);
}

bool Checkpointer::resync_is_stuck() const {
  return last_cut_ == 0 && is_preparing() &&
         clocks_.awake > resync_moved_at_ + tuning::kResyncIsStuckAfter;
}

Time Checkpointer::advance() {
  count_wait();
  if (last_confirmed_ == 0) {
    const uint64_t progress = image_.resynced_bytes() + image_.delivered_image_bytes();
    if (std::exchange(resync_progress_, progress) != progress) resync_moved_at_ = clocks_.awake;
  }
  if (controller_.guest_is_saturated() || controller_.has_backlog())
    twins_rest_.put_off_waking(clocks_.now);
  requested_ |= clocks_.now >= twins_rest_.ends_at().value_or(Time::max());
  // An ack from before the last install tells of drift that is gone.
  const Duration rest = last_pause_ + (may_hang_unseen_ ? tuning::kCompareWaitsEvery : Duration{});
  bool drifted = peer_.last_ack().stale_bytes > controller_.most_drift_bytes() &&
                 Time(Duration(peer_.last_ack().heartbeat_sent_ns)) > confirmed_at_ + rest;
  drifted |= batcher_.mirroring() && guest_.rewriter().changed() > tuning::kMostChangedOffsets;
  if (step_ != Step::kIdle || capturing_ || !(needed_ || drifted || requested_ || for_disks_))
    return Time::max();
  if (!unconfirmed_.empty() && !may_overlap()) return Time::max();
  if (const Time earliest = earliest_start(); clocks_.now < earliest) return earliest;
  step_ = Step::kPreparing;
  began_at_ = clocks_.now;
  forced_ = settings_.mode == Mode::kLockstep && !for_disks_;
  // Those of a rest have a spacing of their own, and must leave no debt for the twin that wakes.
  if (forced_ && !twin_rests())
    spaced_until_ = std::max(spaced_until_, began_at_) + settings_.checkpoint_spacing;
  image_.prepare_cut();
  return Time::max();
}

// Behind a backup or a link that is slow, more checkpoints would only make a queue.
bool Checkpointer::may_overlap() const {
  const bool holds_up_no_twin =
      twin_rests() ? !batcher_.backup_has_input()
                   : for_disks_ && batcher_.mirroring() && cut_.may_stay_aside != 0;
  return holds_up_no_twin && unconfirmed_.size() < tuning::kMostCheckpointsInFlight &&
         clocks_.now < unconfirmed_.front().cut_at + peer_.round_trip().recent() -
                           peer_.round_trip().queueing() + tuning::kConfirmationIsLateAfter;
}

Time Checkpointer::earliest_start() const {
  // The guest has run while the backup took the last one in, and the twin has nothing to catch up.
  if (twin_rests()) {
    const Duration run = tuning::kRunPerPauseInRest * (resumed_at_ - cut_at_);
    return std::max(began_at_ + std::min(settings_.checkpoint_spacing, tuning::kSpacingInRest),
                    resumed_at_ + std::min(run, tuning::kLongestRest));
  }
  // In periodic mode all output waits for the checkpoint, so putting it off for a backlog would
  // help nobody.
  const Duration spacing = settings_.checkpoint_spacing;
  if (!batcher_.mirroring())
    return std::max(began_at_ + spacing,
                    confirmed_at_ + std::min(last_pause_, tuning::kLongestRest));
  // The disks have a spacing of their own, and their checkpoints hold up only this guest.
  if (for_disks_) return resumed_at_ + controller_.checkpoint_rest(resumed_at_ - cut_at_);
  // A few mismatches get their checkpoints at once. In a storm those follow each other at their
  // spacing, and the pair behaves as if it were periodic until that passes.
  const Time spaced = spaced_until_ - std::max(tuning::kSpacingIsKeptOver - spacing, Duration{});
  return std::max(spaced, confirmed_at_ + controller_.checkpoint_rest(last_pause_));
}

void Checkpointer::cut(const wire::Batch& batch, bool last) {
  ABREAST_CHECK(step_ == Step::kReady && !capturing_);
  step_ = Step::kParking;
  cut_ = {batch.number, batch.stamp_ns, last};
  cut_.may_stay_aside =
      (for_disks_ || requested_ || !needed_) && !overwrites_ && !last && last_cut_ > 0;
  cut_.is_out_of_step = std::exchange(is_out_of_step_, false);
  requested_ = overwrites_ = for_disks_ = false;
  cut_at_ = clocks_.now;
  cut_awake_ = clocks_.awake;
  if (!holding_since_) holding_since_ = clocks_.awake;
  ++last_cut_;
  if (settings_.mode == Mode::kLockstep) rest_or_wake_twin(allows_rest_ && !last && may_race_);
}

// A joiner's guest is woken like one that has rested.
void Checkpointer::rest_or_wake_twin(bool may_rest) {
  const bool has_run = batcher_.mirroring();
  const bool has_rested = twins_rest_.ends_at().has_value();
  cut_.twin_rests = twins_rest_.decide(clocks_.now, batcher_.packets(), may_rest);
  if (twin_rests() || !has_run) cut_.may_stay_aside = 0;
  if (twin_rests() && has_run) batcher_.wind_up_mirroring();
  if (twin_rests() != has_rested) image_.set_twin_rests(twin_rests());
  if (!twin_rests() && !has_run) batcher_.start_mirroring();
}

void Checkpointer::on_guest_consumed(const wire::Consumed& consumed) {
  consumed_at_ = clocks_.awake;
  may_hang_unseen_ = consumed.may_hang_unseen != 0;
  may_race_ = consumed.has_several_cores != 0 || settings_.storm.even_on_one_core;
  if (consumed.batch != cut_.batch) return;
  cut_.may_hang_unseen = consumed.may_hang_unseen;
  cut_.runaway_threads = consumed.runaway_threads;
  cut_.deadlocks = consumed.deadlocks;
  cut_.has_inner_waits = consumed.has_inner_waits;
  cut_.has_paused_call = consumed.has_paused_call;
  cut_.setbacks = consumed.setbacks;
}

std::optional<Cut> Checkpointer::capture(const std::function<void()>& before) {
  if (step_ != Step::kParking || guest_.consumed() != cut_.batch) return std::nullopt;
  step_ = Step::kIdle;
  capturing_ = true;
  // The backup isn't charged for the time that our own guest took to get here.
  const Duration way = clocks_.awake - cut_awake_;
  if (unconfirmed_.empty()) holding_since_ = holding_since_.value_or(cut_awake_) + way;
  const Time awaited_since =
      std::exchange(needed_, false) ? std::min(needed_since_, cut_awake_) : cut_awake_;
  disks_needed_since_.reset();
  unconfirmed_.push_back({cut_.batch, cut_at_, awaited_since + way, forced_});
  before();
  image_.capture_image(last_cut_);
  return cut_;
}

void Checkpointer::on_image(ImageEvent event) {
  if (event == ImageEvent::kReadyToCut) step_ = Step::kReady;
  if (event == ImageEvent::kOutrun) outrun_ = true;
  if (event == ImageEvent::kCaptured) on_captured();
}

std::optional<uint64_t> Checkpointer::on_confirm(uint64_t checkpoint) {
  if (unconfirmed_.empty() || checkpoint != last_confirmed_ + 1) return std::nullopt;
  const Unconfirmed confirmed = unconfirmed_.front();
  unconfirmed_.pop_front();
  last_confirmed_ = checkpoint;
  batcher_.backup_restored(confirmed.batch);
  ++counts_.committed;
  counts_.waited.add(clocks_.now - confirmed.cut_at);
  counts_.forced += confirmed.is_forced ? 1 : 0;
  confirmed_at_ = clocks_.now;
  last_pause_ =
      std::max(confirmed_at_ - confirmed.cut_at - peer_.round_trip().recent(), Duration{});
  holding_since_ = step_ == Step::kParking ? std::optional(cut_awake_) : std::nullopt;
  head_start_ = {};
  if (!unconfirmed_.empty()) {
    holding_since_ = clocks_.awake;
    head_start_ = clocks_.awake - unconfirmed_.front().awaited_since;
  }
  // What the backup asked for before it had this checkpoint, it now has. The disks have not.
  if (batcher_.mirroring()) {
    needed_ = disks_needed_since_.has_value();
    needed_since_ = disks_needed_since_.value_or(needed_since_);
  }
  // The next heartbeat's lease must already allow for the output that missed this checkpoint.
  count_wait();
  return confirmed.batch;
}

void Checkpointer::abandon() {
  batcher_.stop_mirroring();
  if (guest_.parked()) resume_guest();
}

void Checkpointer::go_on() {
  ABREAST_CHECK(cut_.last != 0 && awaits_confirmation());
  cut_.last = 0;
  resume_guest();
}

void Checkpointer::on_captured() {
  capturing_ = false;
  if (cut_.last == 0) resume_guest();
}

void Checkpointer::resume_guest() {
  counts_.paused.add(clocks_.now - cut_at_);
  resumed_at_ = clocks_.now;
  batcher_.guest_resumed();
  guest_.resume();
}

Duration Checkpointer::parking_for() const {
  bool at_cut = step_ == Step::kParking && guest_.consumed() == cut_.batch;
  return at_cut ? clocks_.awake - consumed_at_ : Duration{};
}

Duration Checkpointer::output_wait() const {
  if (!holding_since_) return {};
  Time until = step_ == Step::kParking && unconfirmed_.empty() ? cut_awake_ : clocks_.awake;
  return until - *holding_since_ - settings_.checkpoint_spacing;
}

}  // namespace abreast::replica
