#include "protocol/health/shared_mac.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {

void SharedMac::probe(wire::Ipv4Address gateway, const wire::MacAddress& gateways_mac) {
  if (!settings_.shared_mac || clocks_.awake < probed_at_ + tuning::kSharedMacProbeEvery) return;
  probed_at_ = clocks_.awake;
  unanswered_ = std::min(unanswered_, tuning::kFloodIsLossyAfter) + 1 - tuning::kFloodMayLose;
  frame_.clear();
  wire::append_frame(frame_, {gateways_mac, settings_.mac, wire::kEtherTypeArp});
  wire::append_arp(frame_, {false, *settings_.shared_mac, {}, {}, gateway});
  port_.send_probe(frame_);
}

void SharedMac::on_arp(const wire::Arp& arp) {
  if (arp.is_reply && arp.target == wire::Ipv4Address{})
    unanswered_ = std::max(unanswered_ - 1, 0.0);
}

void SharedMac::excuse() {
  if (!is_heard()) return;
  on_frame();
  unanswered_ = 0;
}

bool SharedMac::is_lossy() const { return unanswered_ > tuning::kFloodIsLossyAfter; }

bool SharedMac::is_heard() const { return clocks_.awake < heard_at_ + tuning::kSharedMacLostAfter; }

}  // namespace abreast::replica
