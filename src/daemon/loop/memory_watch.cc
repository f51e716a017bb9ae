#include "daemon/loop/memory_watch.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <utility>

namespace abreast::daemon {
namespace {

constexpr uint64_t kLeastReserveBytes = 64 << 20;
constexpr uint64_t kReserveIsOneIn = 128;
constexpr uint64_t kLastAllowanceIsOneIn = 8;  // of the reserve
// From its own wish until the primary has given up its shadow.
constexpr Duration kBackupLeavesWithin = 400ms;
// The next look comes before any guest could have taken much of the room.
constexpr uint64_t kRoomBytesForEachMs = 16 << 20;
constexpr uint64_t kLeastMsBetweenLooks = 5;
constexpr uint64_t kMostMsBetweenLooks = 1000;

uint64_t reserve_of(uint64_t limit_bytes) {
  return std::max(kLeastReserveBytes, limit_bytes / kReserveIsOneIn);
}

}  // namespace

MemoryWatch::MemoryWatch(std::function<guest::Gauge()> read) : read_(std::move(read)) {
  look();
  thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
}

void MemoryWatch::note_image(uint64_t bytes, bool is_servers_doing, Time now) {
  image_bytes_ = bytes;
  renew_allowance();
  const Sample latest{bytes, now};
  if (newer_ && is_servers_doing && now < newer_->at + kBackupLeavesWithin) return;
  older_ = is_servers_doing ? newer_.value_or(latest) : latest;
  newer_ = is_servers_doing ? std::optional(latest) : std::nullopt;
}

// The last allowance is given only once, or the guest could take the reserve a little at a time.
void MemoryWatch::renew_allowance() {
  const uint64_t reserve_bytes = reserve_of(limit_bytes_);
  const uint64_t room_bytes = room_bytes_;
  const uint64_t growth_bytes = (room_bytes - std::min(room_bytes, reserve_bytes / 2)) / 2;
  const uint64_t last_bytes = reserve_bytes / kLastAllowanceIsOneIn;
  const bool had_last = std::exchange(has_last_allowance_, growth_bytes < last_bytes);
  if (had_last && has_last_allowance_) return;
  allowance_bytes_ = std::max(image_bytes_ + std::max(growth_bytes, last_bytes), blameless_bytes());
}

// The image is expected to grow as it lately has, and the shadow with it.
uint64_t MemoryWatch::expected_bytes() const {
  return 2 * (image_bytes_ - std::min(image_bytes_, older_.bytes));
}

bool MemoryWatch::is_outgrown() const {
  return is_to_blame(image_bytes_) && room_bytes_ < expected_bytes() + reserve_of(limit_bytes_);
}

bool MemoryWatch::has_room_for_shadow() const {
  return !is_to_blame(image_bytes_) ||
         room_bytes_ >= image_bytes_ + expected_bytes() + reserve_of(limit_bytes_);
}

void MemoryWatch::look() {
  try {
    const guest::Gauge memory = read_();
    if (memory.limit == 0) return;
    room_bytes_ = memory.room();
    limit_bytes_ = memory.limit;
  } catch (const std::exception&) {  // This may be the only replica, and must go on.
  }
}

void MemoryWatch::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-memory");
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stop.stop_requested(); look()) {
    const std::chrono::milliseconds pause(
        std::clamp(room_bytes_ / kRoomBytesForEachMs, kLeastMsBetweenLooks, kMostMsBetweenLooks));
    stopped.wait_for(lock, stop, pause, [] { return false; });
  }
}

}  // namespace abreast::daemon
