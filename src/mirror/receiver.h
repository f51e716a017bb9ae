// Takes the primary's deltas into the shadow, and installs whole checkpoints in the backup's guest.
#pragma once

#include "memory/restorer.h"
#include "mirror/populator.h"
#include "mirror/verifier.h"
#include "mirror/worker.h"

namespace abreast::mirror {

class Receiver final : public Worker {
 public:
  // `verdicts` must outlive it.
  Receiver(Setup setup, Verdicts& verdicts);
  ~Receiver() { stop(); }

  size_t stale_bytes() const { return stale_bytes_.load(std::memory_order_relaxed); }

 private:
  void run();
  bool listen();
  // These return false if the message makes no sense.
  bool take(const BulkHeader& header, Bytes body);
  // Returns false while some of it is still in the lanes.
  bool finish_delta();
  bool take_extents(Bytes body, uint64_t seed);
  // Returns false while the guest has yet to get as far as the primary's had.
  bool answer_offers();
  void check_guest_can_run();
  void review(bool all);
  void install();
  bool arrived() const { return ended_ && fills_owed_ == 0; }

  memory::Restorer restorer_{setup_.image.image(), crew_};
  Rhythm rhythm_;
  Extents own_extents_;               // of the guest as it started
  std::optional<Bytes> delta_start_;  // came on the bulk connection, which is not read meanwhile
  // Likewise. Judged too soon, they would ask for pages that the guest is about to compute.
  std::optional<Bytes> offers_;
  uint64_t offered_after_batch_ = 0;
  std::optional<uint64_t> seed_;
  std::optional<Populator> populator_;
  std::optional<Verifier> verifier_;
  PageList pages_;
  Time guest_checked_at_{};
  int stopped_checks_ = 0;
  size_t fills_owed_ = 0;
  Time hurry_until_{};
  bool answer_owed_ = false;  // to kCaughtUp
  bool ended_ = false;
  bool failed_ = false;
  bool reviewed_while_parked_ = false;
  std::atomic<size_t> stale_bytes_ = 0;
};

}  // namespace abreast::mirror
