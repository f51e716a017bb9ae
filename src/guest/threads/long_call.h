// A call that works through a large file would hold up the whole guest, and count as a hang. So it
// takes a step in each batch. Steps are counted in bytes, so twins take the same ones.
#pragma once

#include "guest/threads/turns.h"

namespace abreast::guest {

class LongCall {
 public:
  static constexpr int64_t kStepBytes = 512 << 10;
  // So much is done before the first pause.
  static constexpr int64_t kBytesAtOnce = 8 << 20;

  // Others may run during this, and the image may be replaced.
  void count(int64_t bytes) {
    if ((bytes_left_ -= bytes) > 0) return;
    bytes_left_ = kStepBytes;
    wait_for_next_batch();
  }

 private:
  int64_t bytes_left_ = kBytesAtOnce;
};

}  // namespace abreast::guest
