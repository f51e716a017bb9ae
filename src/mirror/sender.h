// Keeps the backup's shadow following the primary's image, and captures checkpoints.
//
// Most changes go as the lines that differ. A page that is new throughout goes as a hash, for as
// long as the backup tends to have such pages already, and is sent whole only if it asks.
#pragma once

#include "memory/delta.h"
#include "mirror/copy_window.h"
#include "mirror/worker.h"

namespace abreast::mirror {

class Sender final : public Worker {
 public:
  explicit Sender(Setup setup);
  ~Sender() { stop(); }

  // For any thread.
  uint64_t guest_sweeps() const { return setup_.image.sweeps(); }
  // Whether the first copy should only trickle for now. For any thread.
  void give_way(bool giving) { giving_way_.store(giving, std::memory_order_relaxed); }

 private:
  // What one hand of the crew has gathered.
  struct alignas(kLineBytes) Handful {
    Buffer delta;
    PageList whole;  // up to date in the shadow, and still to be offered or sent
    Buffer offers;
    bool in_lane = false;  // the delta has gone there
  };

  void run();
  void copy_everything();
  void begin_tracking(const Extents& copied);
  void complain();
  void copy_ahead();
  void prepare();
  void catch_up(Duration period);
  void shrink_remainder();
  void capture(uint64_t checkpoint);
  // If `paced`, waits for the link as it goes.
  void send_changes(memory::Pages pages, bool paced);
  void send_part(memory::Pages part, const std::function<void(memory::Share, Handful&)>& gather);
  void send_proof();
  void answer_wants();
  bool awaits_answer() const { return !unanswered_.empty() || backup_is_behind_; }
  void drain_to(size_t unsent_bytes, size_t unanswered_offers);
  bool flush();
  uint64_t sent_bytes() const { return setup_.bulk.sent_bytes() + lanes_.sent_bytes(); }

  Rhythm rhythm_;
  const uint64_t seed_;
  PageList pages_;
  std::array<Handful, memory::Crew::kMaxHands> handfuls_;
  Buffer body_;
  std::optional<CopyWindow> window_;  // until the first cut: from then on, clients wait for us
  std::atomic<bool> giving_way_ = false;
  Time sent_at_{};  // of the last part of a window
  Duration last_round_{};
  bool backup_is_behind_ = false;

  std::deque<size_t> unanswered_;  // how many pages each kOffers named
  double wanted_share_ = 0;        // of recent offers
  size_t pages_since_offer_ = 0;
};

}  // namespace abreast::mirror
