// A call that works through a large file, or through much memory, would hold up the whole guest,
// and count as a hang. So it takes a step in each batch. Steps are counted in bytes, so that twins
// take the same ones.
#pragma once

#include "guest/threads/turns.h"

namespace abreast::guest {

// For a call that waits for the pair. It ends early if the thread is woken, but not for a signal.
void pause_call_for(int64_t duration_ns);

class LongCall {
 public:
  static constexpr int64_t kStepBytes = 512 << 10;
  static constexpr int64_t kBytesAtOnce = 8 << 20;

  // So much is done before the first pause.
  explicit LongCall(int64_t bytes_at_once = kBytesAtOnce) : bytes_left_(bytes_at_once) {}

  // Others may run during these two, and the image may be replaced. The first says if it paused.
  bool count(int64_t bytes);
  // For bytes that it has put into the image. If those must cross the link, it keeps to the pace of
  // the checkpoints, or none could be made until it had ended, and the backup would be dropped.
  // They must if no twin runs, or if that can't write the same.
  void count_written(int64_t bytes, bool twin_writes_them = true);

 private:
  int64_t bytes_left_;
  int64_t written_since_cut_ = 0;
  uint64_t cuts_seen_ = cuts().count;
};

// A long call that other threads must not find half done. While this lasts they don't run, as on
// Linux they would wait for the address space's lock. An inner one adds nothing.
class SoleCall {
 public:
  // Which pages exist may differ between twins, and then so do their pauses. So those are left to
  // calls that would otherwise take a good part of the guest's timeout.
  static constexpr size_t kBytesAtOnce = 64 << 20;

  SoleCall();
  SoleCall(const SoleCall&) = delete;
  SoleCall& operator=(const SoleCall&) = delete;
  ~SoleCall();

  // For work that can pause only within such a call. Outside one this does nothing.
  static void count(int64_t bytes, bool were_written);

 private:
  LongCall call_{kBytesAtOnce};
};

}  // namespace abreast::guest
