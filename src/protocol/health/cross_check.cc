#include "protocol/health/cross_check.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

// A card that loses a fifth each way passes them all about once in a million times.
constexpr int kPingsInBurst = 32;
// A switch may police ARP, and the primary needs its probes of the gateway to pass.
constexpr Duration kVouchEvery = 30ms;
// The primary may have died since.
constexpr Duration kVouchingCountsFor = 100ms;

// EchoProbe has those before them.
constexpr uint16_t kOutwardId = 0xab04;
constexpr uint16_t kBouncedId = 0xab05;

}  // namespace

bool CrossCheck::is_possible() const {
  return partner_ && settings_.replicas_are_neighbours && gateway_.gateway() != nullptr;
}

// A probe from no address, which says nothing in the service's name. That it names the backup's MAC
// address tells it from any other.
void CrossCheck::vouch() {
  if (!is_possible() || clocks_.awake < vouched_at_ + kVouchEvery) return;
  // The backup would hold the pings that were not bounced against its own card.
  if (clocks_.awake < kept_a_ping_at_ + kLongestSelfDoubt) return;
  vouched_at_ = clocks_.awake;
  const wire::MacAddress backup = partner_.value_or(wire::MacAddress{});
  frame_.clear();
  wire::append_frame(frame_, {backup, settings_.mac, wire::kEtherTypeArp});
  wire::append_arp(frame_, {false, settings_.mac, {}, backup, settings_.service_address});
  port_.send_probe(frame_);
}

// Frames that the lease's end overtakes on their way out are dropped.
void CrossCheck::follow_bounces(bool has_lease) {
  if (!is_bouncing_) return;
  if (!has_lease) kept_a_ping_at_ = clocks_.awake;
  is_bouncing_ = has_lease && !port_.frames_have_left();
}

void CrossCheck::on_arp(const wire::Arp& arp) {
  if (!arp.is_reply && arp.sender_mac == partner_ && arp.sender == wire::Ipv4Address{} &&
      arp.target_mac == settings_.mac && arp.target == settings_.service_address) {
    partner_vouched_at_ = clocks_.awake;
  }
}

void CrossCheck::ping_partner(Time silent_since) {
  if (!is_possible() || pinged_at_ > silent_since) return;
  pinged_at_ = clocks_.awake;
  ++burst_;
  unanswered_ = kPingsInBurst;
  for (int count = 0; count < kPingsInBurst; ++count) ping(kOutwardId, burst_);
}

// Addressed like EchoProbe's copies, since a switch may drop a packet that is for its own source.
void CrossCheck::ping(uint16_t id, uint16_t burst) {
  const auto packet = wire::make_ping(settings_.service_address, gateway_.gateway()->target(),
                                      uint32_t{id} << 16 | burst);
  frame_.clear();
  wire::append_frame(
      frame_, {partner_.value_or(wire::MacAddress{}), settings_.mac, wire::kEtherTypeIpv4, packet});
  port_.send_frame_ahead(frame_);
}

bool CrossCheck::on_echo(const wire::Echo& echo, bool has_lease) {
  const uint32_t id = echo.token >> 16;
  const auto burst = static_cast<uint16_t>(echo.token);
  if (echo.source != settings_.service_address || (id != kOutwardId && id != kBouncedId))
    return false;
  if (id == kOutwardId && has_lease && is_possible()) {
    ping(kBouncedId, burst);
    is_bouncing_ = true;
  }
  if (id == kOutwardId && !has_lease) kept_a_ping_at_ = clocks_.awake;
  if (id == kBouncedId && burst == burst_ && unanswered_ > 0) --unanswered_;
  return true;
}

bool CrossCheck::has_lost_some(Time silent_since) const {
  return pinged_at_ > silent_since && unanswered_ > 0 && unanswered_ < kPingsInBurst;
}

bool CrossCheck::has_lost_all(Time silent_since) const {
  return pinged_at_ > silent_since && unanswered_ == kPingsInBurst;
}

// One that could send none has no evidence either.
int CrossCheck::pings_lost(Time silent_since) const {
  if (partner_vouched_at_ <= silent_since ||
      clocks_.awake > partner_vouched_at_ + kVouchingCountsFor) {
    return 0;
  }
  return pinged_at_ > silent_since ? unanswered_ : 1;
}

}  // namespace abreast::replica
