// Tracks a simulated guest's writes, as well as a real tracker promises to and no better.
#pragma once

#include "protocol/checkpoint/tracker.h"
#include "sim/guest.h"

namespace abreast::sim {

class Tracker final : public checkpoint::Tracker {
 public:
  // The `shadow` that an earlier guest has left, if it matters what that holds.
  Tracker(World& world, Guest& guest, std::unique_ptr<GuestMemory> shadow);
  std::unique_ptr<GuestMemory> leave_shadow() { return std::move(shadow_); }

  bool is_frozen = false;  // see replica::DeployPort
  const GuestMemory& shadow() const { return *shadow_; }

  checkpoint::Image image() const override;
  checkpoint::Extents existing() const override;
  checkpoint::Extents restart(const std::function<void()>& between_steps) override;
  void stop_tracking() override;
  void prepare_for_resync(const checkpoint::Extents& extents, bool joining) override;
  void take_all(checkpoint::PageList& pages) override;
  void take_some(checkpoint::PageList& pages) override;
  size_t backlog() const override;
  Duration period() const override { return period_; }
  bool follows_writes() const override { return follows_writes_; }
  void protect_in_batch() override { protects_all_next_ = true; }
  void expect_cut() override;
  bool cut_awaits_batched_protect() const override { return cut_awaits_round_; }
  void prepare_for_cut() override {}
  bool can_hurry_for_cut() const override { return follows_writes_; }
  uint64_t finished_batch() const override { return guest_.memory().finished_batch; }

 private:
  World& world_;
  Guest& guest_;
  std::unique_ptr<GuestMemory> shadow_;
  const bool follows_writes_;
  const Duration period_;
  const size_t backlog_magnified_;  // a real guest has more pages
  checkpoint::PageList left_out_;
  bool protects_all_next_ = false;
  bool cut_awaits_round_ = false;
};

}  // namespace abreast::sim
