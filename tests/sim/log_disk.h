// One machine's input log, and the thread that writes it. The ring is the real one.
//
// The oracle reads the ring as a loss of power would leave it, and takes the disk to have the state
// that the primary had after the last batch there.
#pragma once

#include "protocol/store/memory_ring_disk.h"
#include "sim/guest.h"

namespace abreast::sim {

class LogDisk {
 public:
  // `file` must outlive it.
  LogDisk(World& world, Host& host, const store::Key& key, store::MemoryRingDisk& file);

  void start();
  void open(uint64_t lineage, const std::vector<uint64_t>& ended);
  store::InputRing& ring() { return ring_.value(); }
  // As of the last step that has taken its time.
  const store::RingStatus& status() const { return status_; }
  std::optional<store::LoggedInput> take_found(const store::Position& checkpoint);

  // This machine's guest has finished a batch as the primary.
  void note_image(const GuestMemory& image);
  // What a replay from that checkpoint is to lead to, or null if the log adds nothing to it.
  const GuestMemory* image_after(const store::Position& checkpoint) const;

 private:
  void step();

  World& world_;
  Host& host_;
  const store::Key key_;
  store::MemoryRingDisk& file_;
  Scheduler::Alarm* alarm_ = nullptr;  // these two only if the scenario logs input
  std::optional<store::InputRing> ring_;
  store::RingStatus status_;
  uint64_t lineage_ = 0;
  Time busy_until_{};
  using Moment = std::pair<Time, uint64_t>;  // a batch's stamp and number
  std::map<Moment, GuestMemory> images_;
};

}  // namespace abreast::sim
