// Keeps a primary whose server has hung, or is crashing, from being copied over a healthy twin.
//
// A guest finishes batches even while its threads compute without end, so that alone shows nothing.
// But it reports how many do (wire::Consumed::runaway_threads). If the primary has more than the
// backup at a cut, its guest stays in that batch until they are done. Should that take too long, it
// is a guest that is stuck while its twin is ahead, and the primary steps down. In periodic mode
// the backup doesn't run, so it has as many as the primary had at the last cut.
//
// The guest's time stands still meanwhile, so a thread that is merely busy may never be done. So
// a guest may have as many such threads as its twin has lately had. And the hold has a deadline,
// for a backup that is dead or can't take over. But a deadline excuses nothing: the cut is then in
// doubt, and AnswerGuard lets it overwrite the twin only once the thread is done.
//
// A long job ends at other moments in twins. So the primary's may take twice as long as its twin's
// did, unless output differs. Afterwards the twin is overwritten, or a timer would begin the next
// at other moments too. That can't always be done, so the primary may also begin a job first. It
// may then take twice as long as the twin's longest. In either case its cuts are not held, but in
// doubt.
//
// Without a twin that runs, the only sign of a long request is that it goes on touching pages. A
// held guest faults once for each, so no loop does that for ever. One that only computes is given
// what time the bound on a stall leaves. Many share the cores, so they get longer while they go on
// answering clients.
#pragma once

#include <vector>

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/membership/record.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

class RunawayGuard {
 public:
  // All of these must outlive it.
  RunawayGuard(GuestPort& guest, const Clocks& clocks, const Record& record,
               const Settings& settings)
      : guest_(guest), clocks_(clocks), record_(record), settings_(settings) {}

  // This replica has taken over from a guest that was stuck. In periodic mode the request that did
  // that has died with it, and will come again. If this guest is stuck too, it was no hang, unless
  // it is a deadlock.
  void expect_long_request();

  // `resumed_at` is when its last park ended, by the awake clock.
  void primary_consumed(const wire::Consumed& consumed, Time resumed_at);
  void backup_consumed(const wire::Consumed& consumed);
  // Call it before that. The twins' output has been compared through that batch, and may differ.
  void on_compared(uint64_t batch, bool differs);
  // For the batches that the guest has yet to finish. It is then as in periodic mode.
  void set_twin_rests(bool rests) { twin_rests_ = rests; }

  // Time stands still in a batch, so a thread that spins until some moment needs a few more first.
  bool delays_cut() const;
  // Its twin may have the only sound state.
  bool suspects_primary() const;
  // The server has lately computed for long, and only a twin can show that to be no hang.
  bool needs_twin() const { return clocks_.awake < needs_twin_until_; }
  // True once for each long job, when both twins are done with it.
  bool take_end_of_long_job();
  // Call before the guest is fed a cut.
  void guard(uint64_t cut);
  // Lets the guest finish the cut as it is, if there is no backup to take over, or that is too slow
  // to say how it fared, or has had its chance. Or if it is plainly at work.
  // `off_work_for` is the Controller's. A held guest gets no more input, so any backlog ends.
  void advance(uint64_t guest_faults, Duration off_work_for, bool has_processor = false);
  // It has answered another client than the last.
  void on_answer();
  // The last that the guest finished with an excuse for each such thread. A later cut is in doubt.
  uint64_t sound_batch() const { return sound_batch_; }
  // How long ago the guest last showed that it is getting on, without a twin to measure it by.
  Duration idle_for() const {
    return std::min(clocks_.awake - std::max(worked_at_, computed_at_), off_work_for_);
  }

 private:
  struct Allowance {
    uint8_t runaway_threads = UINT8_MAX;
    uint8_t deadlocks = UINT8_MAX;
  };

  // A twin whose server has ended has no such threads, but is none to go on from.
  bool has_backup() const { return record_.backup.has_value() && !twin_has_ended_; }
  bool twin_runs() const { return settings_.mode == Mode::kLockstep && !twin_rests_; }
  void compare();
  void time_twins_jobs(uint64_t batch);
  uint8_t excused() const;
  uint8_t twins_most() const;
  bool expects_long_request() const { return clocks_.awake < expects_long_request_until_; }
  bool may_be_early_at_job() const;
  // Both let the guest finish the cut with so many.
  void excuse(Allowance allowance);
  void allow(Allowance allowance);

  GuestPort& guest_;
  const Clocks& clocks_;
  const Record& record_;
  const Settings& settings_;
  bool twin_rests_ = false;
  bool twin_has_ended_ = false;
  uint8_t primary_runaways_ = 0;
  uint8_t backup_runaways_ = 0;
  uint8_t backup_deadlocks_ = 0;
  uint8_t twins_peak_ = 0;
  Time twins_peak_at_{};
  std::vector<Time> twins_jobs_;  // since when it has had one such thread, two, and so on
  struct LongJob {
    uint8_t runaway_threads = 0;  // with it
    uint64_t last_batch = 0;
    Time excused_until{};
  };
  std::optional<LongJob> long_job_;  // which the twin has finished
  Duration longest_job_{};
  uint8_t most_at_job_ = 0;  // threads
  Allowance excused_at_cut_;
  uint64_t sound_batch_ = 0;
  uint64_t agreed_through_ = 0;  // 0 while the twin is about to be overwritten
  Time consumed_at_{};
  Duration computed_for_{};  // on end, but for the time that the guest was parked
  Time needs_twin_until_ = Time::min();
  bool was_worse_for_long_ = false;  // when the cut was made
  Time expects_long_request_until_ = Time::min();
  Time moved_at_{};  // when the guest last finished a batch, or was fed the cut
  Duration off_work_for_ = Duration::max();
  Time worked_at_{};
  Time computed_at_{};
  uint64_t faults_ = 0;                // by then
  std::optional<Time> worse_since_;    // by the awake clock
  uint64_t cut_ = 0;                   // 0 once the guest has finished it
  std::optional<Time> unheard_since_;  // until the backup has finished it
};

}  // namespace abreast::replica
