// Where this replica's comparator sends what it releases. Only one machine of a pair releases, so
// on the other that is nowhere, and its comparator just keeps track of the streams.
#pragma once

#include "protocol/health/path_probe.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

class Outflow : public lockstep::Outlet {
 public:
  // `path_probe` must outlive it.
  explicit Outflow(PathProbe& path_probe) : path_probe_(path_probe) {}

  // `outlet` must last until the next call of any of these.
  void direct_to(lockstep::Outlet& outlet) {
    outlet_ = &outlet;
    is_alone_ = false;
  }
  // Likewise, for output that no other machine holds.
  void direct_alone_to(lockstep::Outlet& outlet) {
    outlet_ = &outlet;
    is_alone_ = true;
  }
  void discard() { outlet_ = nullptr; }
  bool discards() const { return outlet_ == nullptr; }
  // The other machine has been given these to send.
  uint64_t repeats_discarded() const { return repeats_discarded_; }
  uint64_t released_alone_bytes() const { return released_alone_bytes_; }

  void release(const wire::MacAddress& next_hop, const wire::Segment& segment) override {
    if (outlet_ == nullptr) return;
    if (is_alone_) released_alone_bytes_ += segment.payload.size();
    outlet_->release(next_hop, segment);
  }
  void repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) override {
    if (outlet_ != nullptr) return outlet_->repeat(next_hop, segment);
    ++repeats_discarded_;
    path_probe_.on_repeat(next_hop, segment);
  }
  bool has_room() const override { return outlet_ == nullptr || outlet_->has_room(); }

 private:
  PathProbe& path_probe_;
  lockstep::Outlet* outlet_ = nullptr;
  bool is_alone_ = false;
  uint64_t repeats_discarded_ = 0;
  uint64_t released_alone_bytes_ = 0;
};

}  // namespace abreast::replica
