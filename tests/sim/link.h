// A link between two replicas: three TCP connections, so three orders and none between them.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "sim/guest.h"

namespace abreast::sim {

enum class Lane { kControl, kStream, kImage };
inline constexpr std::array kLanes = {Lane::kControl, Lane::kStream, Lane::kImage};

// In proportion to what the few clients here need.
inline constexpr int kBadCardsBytesPerSecond = 5000;

// Of what one machine sends another now by TCP, if nothing is ahead of it.
Time arrival(World& world, size_t from, size_t to, Duration delay);

struct Parcel {
  Buffer bytes;
  size_t stream = 0;                                // of those that share the image's lane
  std::shared_ptr<const GuestMemory> image_at_cut;  // only for checking the installed one
  bool detours = false;                             // only for telling who released a segment
  bool confirms = false;                            // only for aiming faults
  bool asks_for_checkpoint = false;                 // only for seeing how long that is put off
  bool ends_link = false;
  Time due{};
};

// Each end is known by the index of its machine.
class Link {
 public:
  Link(World& world, size_t one, size_t other);

  size_t peer_of(size_t end) const { return end == ends_[0] ? ends_[1] : ends_[0]; }
  void send(size_t from, Lane lane, Parcel parcel);
  // The other end hears of it on each lane, after what was sent there before.
  void close(size_t from);
  // What is still on its way from there never arrives.
  void lose_in_flight(size_t from);

  // A cut loses nothing: TCP delivers it all after the healing.
  Time next_due(size_t to, Lane lane) const;
  // It is not cut, and nothing on it waits to be sent again.
  bool passes(size_t to, Lane lane) const;
  Parcel take(size_t to, Lane lane);  // one must be due

  std::array<uint64_t, kMaxMachines> image_bytes_taken{};
  bool is_feed = false;
  Term backups_term = kNoTerm;
  // The primary has seen it close, so it takes the backup for dead and doesn't wait for its lease.
  bool closed_on_primary = false;

 private:
  size_t index(size_t to, Lane lane) const;
  bool is_cut(size_t to, Lane lane) const;

  World& world_;
  std::array<size_t, 2> ends_;
  std::array<std::deque<Parcel>, 2 * kLanes.size()> queues_;
  std::array<Duration, 2 * kLanes.size()> delays_;
  std::array<Time, 2 * kLanes.size()> busy_until_{};  // while it is thin
};

}  // namespace abreast::sim
