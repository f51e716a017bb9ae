// Keeps the backup's shadow following the primary's image, and captures checkpoints.
#pragma once

#include "mirror/worker.h"

namespace abreast::mirror {

class Sender final : public Worker {
 public:
  explicit Sender(Setup setup);
  ~Sender() { stop(); }

 private:
  void run();
  void prepare();
  void capture(uint64_t checkpoint);
  void copy_ahead();
  // If `paced`, waits for the link as it goes. Returns the bytes of delta.
  size_t send_pages(memory::Pages pages, bool paced);
  void send_proof();
  void send(BulkHeader::Kind kind, Bytes body, uint64_t offset = 0);
  void drain_to(size_t unsent_bytes);

  uint64_t checkpoint_ = 1;  // the one that deltas are now for
  PageList pages_;
  Buffer delta_;
  Time taken_at_{};
  bool remainder_is_small_ = false;
};

}  // namespace abreast::mirror
