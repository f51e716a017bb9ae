#include "protocol/health/gateway_probe.h"

#include <utility>

namespace abreast::replica {

using Sign = GatewayNews::Sign;

// Longer than the backup takes to lose a primary that isn't answering.
constexpr Duration kUnsureAfterExcuseFor = 300ms;

GatewayProbe::GatewayProbe(FramePort& port, const Settings& settings, const Clocks& clocks)
    : port_(port),
      settings_(settings),
      clocks_(clocks),
      primary_(settings.service_address, clocks.awake) {}

void GatewayProbe::lead(bool congested) {
  if (congested) excuse();
  if (std::exchange(hears_only_primary_, false)) shun_neighbour();  // as a backup, it found that
  std::optional<wire::Ipv4Address> wanted = gateway_ ? std::nullopt : settings_.probed_gateway;
  if (!settings_.probed_gateway && (!gateway_ || is_lost()))
    wanted = std::exchange(last_asker_, {});
  if (wanted && (!gateway_ || gateway_->target() != *wanted)) {
    // The least round trip stays, since neighbours are all near. A full network may be what lost
    // the last one, and its queue would pass for distance.
    gateway_.emplace(*wanted, clocks_.awake);
    chosen_at_ = clocks_.awake;
  }
  const bool needs_stand_in = is_lost() && backup_lacks_gateway_ &&
                              settings_.replicas_are_neighbours && last_client_ != shunned_;
  audition(stand_in_, needs_stand_in ? last_client_ : std::nullopt);
  audition(configured_, is_a_guess() ? settings_.probed_gateway : std::nullopt);
  probe();
  if (gateway() != nullptr) time_queues(congested);

  if (!is_lost()) not_lost_at_ = clocks_.awake;
  if (answers() || client_heard_at_ > not_lost_at_ || client_heard_at_ == clocks_.awake) {
    reach_ = Reach::kClients;
  } else if (is_lost() && settings_.probed_gateway && gateway_->has_ever_answered()) {
    reach_ = Reach::kCutOff;
  }
}

// Probes `address` on the side, and takes it for the gateway once it answers.
void GatewayProbe::audition(std::optional<ArpProbe>& candidate,
                            std::optional<wire::Ipv4Address> address) {
  if (!address || address == gateway_->target()) return candidate.reset();
  if (!candidate || (candidate->is_lost() && candidate->target() != *address))
    candidate.emplace(*address, clocks_.awake);
  if (!candidate->answers(clocks_.awake)) return advance(*candidate);
  gateway_ = std::exchange(candidate, std::nullopt);
  chosen_at_ = clocks_.awake;
}

// The backup's word may be about the one before, for as long as it would take to lose this one.
void GatewayProbe::shun_neighbour() {
  if (!is_a_guess() || !gateway_ || clocks_.awake < chosen_at_ + kUnsureAfterExcuseFor) return;
  shunned_ = gateway_->target();
  gateway_.reset();
  if (last_asker_ == shunned_) last_asker_.reset();
}

Time GatewayProbe::probe(Duration longest_interval) {
  if (!gateway_) return Time::max();
  advance(*gateway_, longest_interval);
  probes_missed_ += gateway_->take_missed(clocks_.awake);
  if (card_.advance(clocks_.now, checks_card_ && gateway_->answers(clocks_.awake))) send_train();
  return clocks_.now + (gateway_->next_due(longest_interval) - clocks_.awake);
}

// What follows ARP in a frame is padding, which its receiver ignores.
void GatewayProbe::send_train() {
  request(gateway_->mac(), {}, gateway_->target());
  for (size_t count = 0; count < CardCheck::kSmallFrames; ++count) {
    if (count == CardCheck::kFramesBeforeBallast && card_.train_has_ballast()) send_ballast();
    port_.send_probe(frame_);
  }
  frame_.resize(CardCheck::kLargeFrameBytes);
  for (size_t count = 0; count < CardCheck::kLargeFrames; ++count) port_.send_probe(frame_);
}

void GatewayProbe::send_ballast() {
  Buffer ballast;
  wire::append_frame(ballast, {gateway_->mac(), settings_.mac, wire::kEtherTypeLocal});
  ballast.resize(CardCheck::kLargeFrameBytes);
  for (size_t count = 0; count < CardCheck::kBallastFrames; ++count) port_.send_probe(ballast);
}

void GatewayProbe::time_queues(bool congested) {
  const wire::Ipv4Address service = settings_.service_address;
  if (queue_.advance(clocks_.now, congested)) {
    timed_as_ = announced_mac_;
    port_.send_frame_ahead(request(gateway_->mac(), service, gateway_->target()));
  }
  if (auto second = second_path_.advance(clocks_.now, gateway_->mac(), queue_, congested))
    port_.send_frame_ahead(request(second->mac, service, second->address));
}

bool GatewayProbe::is_cut_off() const {
  return is_lost() && (clocks_.awake > client_heard_at_ + kDefaultPeerTimeout ||
                       gateway_->unanswered_for() > tuning::kCutOffThoughHearingAfter);
}

void GatewayProbe::excuse() {
  excused_at_ = clocks_.awake;
  if (gateway_) gateway_->excuse(clocks_.awake);
}

GatewayNews GatewayProbe::news(Duration link_queueing, bool link_is_full) const {
  bool silent = gateway_ ? is_lost() : clocks_.awake > excused_at_ + kUnsureAfterExcuseFor;
  Sign sign = answers() ? Sign::kAnswers : silent ? Sign::kSilent : Sign::kUnsure;
  if (link_queueing >= tuning::kCongestedAt) sign = Sign::kUnsure;
  return {gateway_ ? gateway_->target() : wire::Ipv4Address{}, sign, link_is_full, is_a_guess()};
}

void GatewayProbe::follow(const GatewayNews& news) {
  Time now = clocks_.awake;
  if (news.link_queues != 0) link_queued_at_ = now;
  // The primary's choice, or their findings could not be compared.
  if (news.gateway == wire::Ipv4Address{}) {
    gateway_.reset();
  } else if (!gateway_ || gateway_->target() != news.gateway) {
    gateway_.emplace(news.gateway, now);
    first_probed_at_ = clocks_.now;
  }
  probe();

  hears_only_primary_ = false;
  if (gateway_ && gateway_->answers(now)) {
    reach_ = Reach::kClients;
  } else if (news.sign == Sign::kAnswers && news.is_a_guess != 0 && gateway() == nullptr &&
             settings_.replicas_are_neighbours) {
    advance(primary_);
    hears_only_primary_ = is_lost() && primary_.answers(now);
    if (is_lost()) reach_ = primary_.answers(now) ? Reach::kClients : Reach::kCutOff;
  } else if (news.sign == Sign::kAnswers) {
    if (is_lost()) reach_ = Reach::kCutOff;
  } else if (reach_ == Reach::kCutOff && gateway_ && news.sign == Sign::kUnsure) {
    // The finding stands: the detour itself may be what fills the link.
  } else if (settings_.replicas_are_neighbours) {
    advance(primary_);
    if (primary_.answers(now)) reach_ = Reach::kClients;
    if (primary_.is_lost() && news.sign == Sign::kSilent) reach_ = Reach::kUnproven;
  } else if (!gateway_ || news.sign == Sign::kSilent) {
    // A client that has gone is no reason for alarm, and there is nothing else to ask.
    reach_ = settings_.probed_gateway && gateway_ ? Reach::kUnproven : Reach::kClients;
  }
}

void GatewayProbe::on_arp(const wire::Arp& arp, Duration waited) {
  const bool answers_probe = gateway_ && arp.is_reply && arp.sender == gateway_->target() &&
                             arp.target == wire::Ipv4Address{};
  if (answers_probe && card_.on_answer(clocks_.now - waited, !gateway_->awaits_answer())) return;
  if (answers_probe && first_probed_at_) {
    queue_.bound_distance(clocks_.now - *first_probed_at_);
    first_probed_at_.reset();
  }
  if (gateway_) gateway_->on_arp(arp, clocks_.awake, waited);
  // A sudden queue ends the primary's lease, and with it the requests that would time that queue.
  if (clocks_.awake < excused_at_ + tuning::kQueueProbeEvery && answers_probe) {
    queue_.on_other_answer(clocks_.now, gateway_->since_probe(clocks_.awake - waited));
  }
  if (stand_in_) stand_in_->on_arp(arp, clocks_.awake);
  if (configured_) configured_->on_arp(arp, clocks_.awake);
  primary_.on_arp(arp, clocks_.awake);
  on_shared_arp(arp, waited);
}

void GatewayProbe::on_shared_arp(const wire::Arp& arp, Duration waited) {
  if (gateway_ && arp.is_reply && arp.sender == gateway_->target()) {
    heard_at_ = clocks_.awake;
    queue_.on_gateway_heard(clocks_.now);
    // The answer to the last primary's request would pass for a shorter path, and for good.
    const bool is_anothers = arp.target_mac == settings_.shared_mac && arp.target_mac != timed_as_;
    if (arp.target == settings_.service_address && !is_anothers)
      queue_.on_answer(clocks_.now - waited);
  }
  second_path_.on_arp(arp, arp.is_reply && arp.target == settings_.service_address,
                      clocks_.now - waited);
  bool asks = !arp.is_reply && arp.target == settings_.service_address;
  if (asks && arp.sender != arp.target && arp.sender != wire::Ipv4Address{} &&
      arp.sender != shunned_) {
    heard_at_ = clocks_.awake;
    last_asker_ = arp.sender;
  }
}

void GatewayProbe::advance(ArpProbe& probe, Duration longest_interval) {
  std::optional<wire::MacAddress> to = probe.advance(clocks_.awake, longest_interval);
  if (to) port_.send_probe(request(*to, {}, probe.target()));
}

Bytes GatewayProbe::request(const wire::MacAddress& to, wire::Ipv4Address sender,
                            wire::Ipv4Address target) {
  frame_.clear();
  wire::append_frame(frame_, {to, settings_.mac, wire::kEtherTypeArp});
  const bool is_services = sender == settings_.service_address;
  wire::append_arp(frame_,
                   {false, is_services ? announced_mac_ : settings_.mac, sender, {}, target});
  return frame_;
}

}  // namespace abreast::replica
