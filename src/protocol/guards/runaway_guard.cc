#include "protocol/guards/runaway_guard.h"

#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

constexpr Duration kLongestCutDelay = 100ms;
constexpr Duration kLongestWaitForBackup = 200ms;
constexpr Duration kLongComputation = 200ms;
constexpr Duration kLongestExcuse = 10s;
// The thread has had 200 ms before its cut. That leaves time for a failed call to the arbiter, and
// for a takeover, before clients' third repeat.
constexpr Duration kLongestComputationAtCut = 750ms;
constexpr Duration kTwinsPeakCountsFor = 1s;
// Clients' timers have backed off by then, but not so far.
constexpr Duration kLongRequestComesWithin = 60s;
// More than the runtime takes by itself while it gives turns.
constexpr uint64_t kFaultsThatShowWork = 64;

void RunawayGuard::expect_long_request() {
  if (settings_.mode == Mode::kPeriodic)
    expects_long_request_until_ = clocks_.awake + kLongRequestComesWithin;
}

void RunawayGuard::primary_consumed(const wire::Consumed& consumed, Time resumed_at) {
  const Time ran_since = std::max(std::exchange(consumed_at_, clocks_.awake), resumed_at);
  if (primary_runaways_ > 0) computed_for_ += clocks_.awake - ran_since;
  // Only the guest can tell which of them wait behind such a call, and it does so at the cut.
  primary_runaways_ = consumed.has_paused_call != 0
                          ? std::min(consumed.runaway_threads, backup_runaways_)
                          : consumed.runaway_threads;
  moved_at_ = clocks_.awake;
  if (primary_runaways_ == 0) computed_for_ = {};
  if (computed_for_ >= kLongComputation) needs_twin_until_ = moved_at_ + kLongRequestComesWithin;
  if (primary_runaways_ > backup_runaways_ && expects_long_request()) expect_long_request();
  const bool is_sound =
      primary_runaways_ <= std::max(excused_at_cut_.runaway_threads, backup_runaways_) &&
      consumed.deadlocks <= excused_at_cut_.deadlocks;
  if (is_sound) sound_batch_ = consumed.batch;
  if (consumed.batch == cut_) {
    if (is_sound) {
      backup_runaways_ = consumed.runaway_threads;
      backup_deadlocks_ = consumed.deadlocks;
    }
    cut_ = 0;
    unheard_since_.reset();
  }
  compare();
}

void RunawayGuard::backup_consumed(const wire::Consumed& consumed) {
  backup_runaways_ = consumed.runaway_threads;
  backup_deadlocks_ = consumed.deadlocks;
  twin_has_ended_ = consumed.phase == wire::ServerPhase::kEnded;
  time_twins_jobs(consumed.batch);
  compare();
  if (backup_runaways_ >= twins_most()) {
    twins_peak_ = backup_runaways_;
    twins_peak_at_ = clocks_.awake;
  }
  if (consumed.batch != cut_ || !unheard_since_) return;
  // Helper threads that spin while there is work start and stop at other moments in twins. One
  // that has gone on, while the guest's time did too, is none of those.
  const bool may_be_helper = !was_worse_for_long_ && !long_job_;
  excuse({std::max(backup_runaways_, may_be_helper ? twins_most() : uint8_t{0})});
  // The cut's own output has yet to be compared, so a job only gets it as far as the disks.
  const uint8_t at_job = may_be_early_at_job() ? most_at_job_ : excused();
  if (at_job > excused_at_cut_.runaway_threads) allow({at_job, backup_deadlocks_});
}

bool RunawayGuard::may_be_early_at_job() const {
  return twin_runs() && agreed_through_ != 0 &&
         clocks_.awake < worse_since_.value_or(clocks_.awake) + 2 * longest_job_;
}

void RunawayGuard::time_twins_jobs(uint64_t batch) {
  for (; twins_jobs_.size() > backup_runaways_; twins_jobs_.pop_back()) {
    const Duration took = clocks_.awake - twins_jobs_.back();
    if (took < kLongComputation || (long_job_ && long_job_->last_batch == batch)) continue;
    long_job_ = {static_cast<uint8_t>(twins_jobs_.size()), batch,
                 clocks_.awake + std::min(took, kLongestExcuse)};
    longest_job_ = std::max(longest_job_, took);
    most_at_job_ = std::max(most_at_job_, long_job_->runaway_threads);
  }
  twins_jobs_.resize(backup_runaways_, clocks_.awake);
}

void RunawayGuard::on_compared(uint64_t batch, bool differs) {
  agreed_through_ = differs ? 0 : batch;
}

uint8_t RunawayGuard::excused() const {
  const bool has_excuse = long_job_ && agreed_through_ >= long_job_->last_batch &&
                          clocks_.awake < long_job_->excused_until;
  return std::max(backup_runaways_, has_excuse ? long_job_->runaway_threads : uint8_t{0});
}

bool RunawayGuard::take_end_of_long_job() {
  if (!long_job_ || primary_runaways_ > twins_jobs_.size()) return false;
  long_job_.reset();
  return twin_runs();
}

uint8_t RunawayGuard::twins_most() const {
  return clocks_.awake < twins_peak_at_ + kTwinsPeakCountsFor ? twins_peak_ : 0;
}

void RunawayGuard::compare() {
  if (primary_runaways_ <= excused()) {
    worse_since_.reset();
  } else if (!worse_since_) {
    worse_since_ = clocks_.awake;
  }
}

bool RunawayGuard::delays_cut() const {
  return worse_since_ && has_backup() && !expects_long_request() &&
         clocks_.awake < *worse_since_ + kLongestCutDelay;
}

bool RunawayGuard::suspects_primary() const {
  return twin_runs() && !twin_has_ended_ && primary_runaways_ > std::max(excused(), twins_most());
}

void RunawayGuard::guard(uint64_t cut) {
  cut_ = cut;
  moved_at_ = clocks_.awake;
  was_worse_for_long_ = worse_since_.has_value();
  if (!has_backup()) return excuse({});
  if (!twin_runs())
    return excuse(
        {expects_long_request() ? uint8_t{UINT8_MAX} : backup_runaways_, backup_deadlocks_});
  excuse({0});
  unheard_since_ = clocks_.awake;
}

void RunawayGuard::on_answer() {
  if (cut_ != 0 && !twin_runs() && clocks_.awake < moved_at_ + kLongestExcuse)
    computed_at_ = clocks_.awake;
}

void RunawayGuard::advance(uint64_t guest_faults, Duration off_work_for, bool has_processor) {
  off_work_for_ = off_work_for;
  if (settings_.mode == Mode::kPeriodic && guest_faults >= faults_ + kFaultsThatShowWork) {
    faults_ = guest_faults;
    worked_at_ = clocks_.awake;
  }
  if (cut_ == 0) return;
  if (!twin_runs() && has_processor &&
      clocks_.awake + settings_.guest_timeout < moved_at_ + kLongestComputationAtCut)
    computed_at_ = clocks_.awake;
  // Other clients wait meanwhile.
  const bool is_long_request = worked_at_ > moved_at_ + settings_.hold_limit;
  const bool too_slow = unheard_since_ && clocks_.awake > *unheard_since_ + kLongestWaitForBackup;
  const bool was_not_replaced = std::min(clocks_.awake - moved_at_, idle_for()) >
                                settings_.guest_timeout + tuning::kTakeoverComesWithin;
  if (is_long_request || !has_backup()) return excuse({});
  if (too_slow || was_not_replaced) allow({});
}

void RunawayGuard::excuse(Allowance allowance) { allow(excused_at_cut_ = allowance); }

void RunawayGuard::allow(Allowance allowance) {
  unheard_since_.reset();
  guest_.guard_cut(cut_, allowance.runaway_threads, allowance.deadlocks);
}

}  // namespace abreast::replica
