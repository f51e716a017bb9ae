// Takes the primary's deltas into the shadow, and installs whole checkpoints in the backup's guest.
#pragma once

#include "memory/restorer.h"
#include "mirror/worker.h"

namespace abreast::mirror {

struct Verdicts {
  std::atomic<uint64_t> equal = 0;
  std::atomic<uint64_t> different = 0;
};

class Receiver final : public Worker {
 public:
  // `verdicts` must outlive it.
  Receiver(Setup setup, Verdicts& verdicts);
  ~Receiver() { stop(); }

  size_t stale_bytes() const { return stale_bytes_.load(std::memory_order_relaxed); }

 private:
  void run();
  bool receive();
  bool take(Bytes message);
  void review();
  void install();

  Verdicts& verdicts_;
  memory::Restorer restorer_;
  std::optional<Mapping> proof_;
  size_t proof_bytes_ = 0;
  PageList pages_;
  uint64_t checkpoint_ = 1;  // the one that deltas are now for
  bool arrived_ = false;
  bool failed_ = false;
  bool reviewed_while_parked_ = false;
  Time reviewed_at_{};
  std::atomic<size_t> stale_bytes_ = 0;
};

}  // namespace abreast::mirror
