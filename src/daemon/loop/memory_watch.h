// Tells when the guest and its shadow no longer both fit into this machine's memory.
//
// A touch can't be refused, and twins grow in step, so Linux would kill both replicas when the
// server had used only half of a machine. The backup leaves instead. If other
// programs have most of the memory, nothing is given up: Linux is told to kill those first.
//
// That takes time, and `abreast` may be held up. So while there is a shadow, the guest grows only
// by an allowance, which never reaches the last of the reserve.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "base/time.h"
#include "guest/limits.h"

namespace abreast::daemon {

// For one thread. It reads the machine's figures on another, of its own.
class MemoryWatch {
 public:
  // `read` gives those figures. If it throws, or gives no limit, the last ones stand.
  explicit MemoryWatch(std::function<guest::Gauge()> read);

  // Call it every few milliseconds. `is_servers_doing` is false for an image that is being copied
  // here, whose growth says nothing of what is to come.
  void note_image(uint64_t bytes, bool is_servers_doing, Time now);
  // The memory has nearly run out, or at this rate nearly will have before a backup could leave.
  bool is_outgrown() const;
  // For a machine that has none.
  bool has_room_for_shadow() const;
  // How large the image may become until the next call, if the shadow is to follow it.
  uint64_t image_allowance_bytes() const { return allowance_bytes_; }

 private:
  struct Sample {
    uint64_t bytes = 0;
    Time at{};
  };

  uint64_t expected_bytes() const;
  // Up to this, the image and its shadow have no more than half of the machine.
  uint64_t blameless_bytes() const { return limit_bytes_ / 4; }
  bool is_to_blame(uint64_t image_bytes) const { return image_bytes > blameless_bytes(); }
  void renew_allowance();
  void look();
  void watch(const std::stop_token& stop);

  const std::function<guest::Gauge()> read_;
  uint64_t image_bytes_ = 0;
  uint64_t allowance_bytes_ = UINT64_MAX;
  bool has_last_allowance_ = false;
  // Growth is counted from the older, whose place the newer takes in its turn.
  Sample older_;
  std::optional<Sample> newer_;
  std::atomic<uint64_t> room_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> limit_bytes_ = UINT64_MAX;
  std::jthread thread_;
};

}  // namespace abreast::daemon
