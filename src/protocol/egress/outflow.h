// Where this replica's comparator sends what it releases. Only one machine of a pair releases, so
// on the other that is nowhere, and its comparator just keeps track of the streams.
#pragma once

#include <functional>

#include "protocol/egress/output_gate.h"
#include "protocol/health/path_probe.h"
#include "protocol/lockstep/report.h"
#include "protocol/wire/mount_address.h"

namespace abreast::replica {

class Outflow : public lockstep::Outlet {
 public:
  // `path_probe` must outlive it.
  explicit Outflow(PathProbe& path_probe) : path_probe_(path_probe) {}

  // `outlet` must last until the next call of either of these, each of which empties the gate.
  void direct_to(lockstep::Outlet& outlet) {
    discard();
    outlet_ = &outlet;
    is_alone_ = false;
  }
  // No other seat holds what leaves from now on.
  void set_alone(bool is_alone) { is_alone_ = is_alone; }
  void discard() {
    outlet_ = nullptr;
    gate_.clear();
  }
  bool discards() const { return outlet_ == nullptr; }
  // The other machine has been given these to send. A SYN-ACK's timer knows nothing of how far away
  // its client is, so its repeats are no sign of loss. They count only once the client repeats too.
  uint64_t repeats_discarded() const { return repeats_discarded_; }
  void note_repeated_syn(wire::Ipv4Address client) {
    if (!wire::is_mount(client)) ++repeats_discarded_;
  }
  uint64_t released_alone_bytes() const { return released_alone_bytes_; }

  OutputGate& gate() { return gate_; }
  // Sends what the gate has let through, as far as the outlet has room. Only call it with a lease.
  void flush() {
    while (gate_.has_due() && outlet_->has_room())
      gate_.send_one(std::bind_front(&Outflow::send, this));
  }

  void release(const wire::MacAddress& next_hop, const wire::Segment& segment) override {
    if (outlet_ != nullptr) pass(next_hop, segment, false);
  }
  void repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) override {
    if (outlet_ != nullptr) return pass(next_hop, segment, true);
    if (wire::is_mount(segment.destination)) return;  // it says nothing of the way to clients
    if (segment.dials() || !segment.has(wire::kSyn)) ++repeats_discarded_;
    path_probe_.on_repeat(next_hop, segment);
  }
  bool has_room() const override {
    return outlet_ == nullptr || (!gate_.has_due() && outlet_->has_room());
  }

 private:
  void pass(const wire::MacAddress& next_hop, const wire::Segment& segment, bool is_repeat) {
    gate_.is_open() ? send(next_hop, segment, is_repeat) : gate_.hold(next_hop, segment, is_repeat);
  }
  void send(const wire::MacAddress& next_hop, const wire::Segment& segment, bool is_repeat) {
    if (is_repeat) return outlet_->repeat(next_hop, segment);
    if (is_alone_) released_alone_bytes_ += segment.payload.size();
    outlet_->release(next_hop, segment);
  }

  PathProbe& path_probe_;
  lockstep::Outlet* outlet_ = nullptr;
  OutputGate gate_;
  bool is_alone_ = false;
  uint64_t repeats_discarded_ = 0;
  uint64_t released_alone_bytes_ = 0;
};

}  // namespace abreast::replica
