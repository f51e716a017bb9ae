// Finds out whether this machine can reach the clients.
//
// Both replicas probe one gateway: the configured one, or else a neighbour that has asked the
// primary for the service. Its silence alone proves nothing, since it may have died. A replica is
// cut off only if the gateway answers the other. While it answers neither, or there is none, the
// backup probes the primary instead, across the clients' network. That can't tell which of them is
// at fault, so the primary looks for a client that answers probes, to stand in for the gateway.
#pragma once

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/health/arp_probe.h"
#include "protocol/health/card_check.h"
#include "protocol/health/queue_probe.h"
#include "protocol/health/second_path.h"

namespace abreast::replica {

// What the primary's heartbeats tell the backup.
struct GatewayNews {
  enum class Sign : uint8_t { kUnsure, kAnswers, kSilent };

  wire::Ipv4Address gateway;  // 0 if there is none
  Sign sign = Sign::kUnsure;
  uint8_t link_queues = 0;
  uint8_t is_a_guess = 0;  // a neighbour, since no gateway is configured or that is silent
  uint8_t unused = 0;
};

class GatewayProbe {
 public:
  enum class Reach {
    kUntested,
    kClients,
    kCutOff,
    kUnproven,  // one replica or both are cut off, and nothing shows which
  };

  GatewayProbe(FramePort& port, const Settings& settings, const Clocks& clocks);

  // The primary calls one of these in each round: the second if it isn't reading or answering ARP.
  // A network that is `congested` drops probes, so their silence says nothing.
  void lead(bool congested);
  void excuse();
  // Either replica calls it in each round in which it needs to know that the gateway answers. Says
  // when to call again at the latest.
  Time probe(Duration longest_interval = Duration::max());
  // For as long as it is `wanted`, probe() also checks this machine's card.
  void check_card(bool wanted) { checks_card_ = wanted; }
  const CardCheck& card() const { return card_; }
  // The MAC address that the primary announces, which its probes in the service's name must give.
  void speak_as(const wire::MacAddress& mac) { announced_mac_ = mac; }
  // Nor does the silence of the backup's, while the link queues: its network may be the full one.
  GatewayNews news(Duration link_queueing, bool link_is_full) const;
  // The backup calls this for each heartbeat.
  void follow(const GatewayNews& news);
  // A neighbour that the primary has chosen may be the backup's own machine, which never hears the
  // backup's frames. The backup then says the first of these, and the primary chooses another.
  bool hears_only_primary() const { return hears_only_primary_; }
  void shun_neighbour();
  void on_backups_word(bool reaches_gateway) { backup_lacks_gateway_ = !reaches_gateway; }
  // What a replica found in an earlier place in the pair may be long out of date.
  void forget() {
    reach_ = Reach::kUntested;
    hears_only_primary_ = false;
  }

  void on_arp(const wire::Arp& arp, Duration waited = {});
  // An answer at the shared MAC address may be to the other replica's probe, even at a primary that
  // is switching over. So it never shows that this machine can send.
  void on_shared_arp(const wire::Arp& arp, Duration waited);
  void on_client_packet(const SecondPath::Neighbour& from) {
    heard_at_ = client_heard_at_ = clocks_.awake;
    last_client_ = from.address;
    second_path_.on_client_packet(from);
  }

  // Null until one has answered.
  const ArpProbe* gateway() const {
    return gateway_ && gateway_->has_ever_answered() ? &*gateway_ : nullptr;
  }
  bool answers() const { return gateway_ && gateway_->answers_steadily(clocks_.awake); }
  bool is_lost() const { return gateway_ && gateway_->is_lost(); }
  // A primary's verdict on itself. While it still hears clients, it waits longer.
  bool is_cut_off() const;
  // As last shown. For a primary, kCutOff means that neither gateway nor clients are heard.
  Reach reach() const { return reach_; }
  // Since a primary that is so cut off last heard anybody who could want the service.
  Duration deaf_for() const {
    return reach_ == Reach::kCutOff ? clocks_.awake - heard_at_ : Duration{};
  }
  // So far. See ArpProbe::take_missed().
  uint32_t probes_missed() const { return probes_missed_; }
  bool has_just_missed_a_probe() const { return gateway_ && gateway_->may_have_missed(); }
  // Then it is the load that loses probes, and not the machine. Only a primary can tell.
  bool is_behind_a_queue() const { return queue_.has_shown_a_queue(clocks_.now); }
  // A backup has only the link's round trip to go by, which loss lengthens too.
  bool may_be_behind_a_queue() const {
    return clocks_.awake < link_queued_at_ + tuning::kQueueProbeLostAfter;
  }
  // How long the primary's packets queue on the clients' network, there and back.
  Duration queueing() const {
    return std::min(queue_.queueing(clocks_.now),
                    second_path_.queueing(clocks_.now).value_or(Duration::max()));
  }
  Duration most_queueing() const { return queue_.most_queueing(clocks_.now); }
  bool queue_is_long() const { return queue_.is_long(clocks_.now); }

 private:
  void advance(ArpProbe& probe, Duration longest_interval = Duration::max());
  bool is_a_guess() const { return !gateway_ || gateway_->target() != settings_.probed_gateway; }
  void audition(std::optional<ArpProbe>& candidate, std::optional<wire::Ipv4Address> address);
  void time_queues(bool congested);
  void send_train();
  void send_ballast();
  Bytes request(const wire::MacAddress& to, wire::Ipv4Address sender, wire::Ipv4Address target);

  FramePort& port_;
  const Settings& settings_;
  const Clocks& clocks_;
  std::optional<ArpProbe> gateway_;
  std::optional<ArpProbe> stand_in_;    // until it has answered
  std::optional<ArpProbe> configured_;  // while another stands in for it
  bool backup_lacks_gateway_ = false;
  std::optional<wire::Ipv4Address> last_client_;
  ArpProbe primary_;
  std::optional<Time> first_probed_at_;  // as a backup, until the first answer
  QueueProbe queue_;
  SecondPath second_path_;
  CardCheck card_;
  bool checks_card_ = false;
  wire::MacAddress announced_mac_ = settings_.mac;
  wire::MacAddress timed_as_{};  // in the latest request of queue_'s
  std::optional<wire::Ipv4Address> last_asker_;
  std::optional<wire::Ipv4Address> shunned_;
  bool hears_only_primary_ = false;
  Reach reach_ = Reach::kUntested;
  Time excused_at_ = Time::min();
  Time client_heard_at_ = Time::min();
  Time heard_at_ = clocks_.awake;  // a client, the gateway, or a request for the service
  Time not_lost_at_{};
  Time chosen_at_{};
  Time link_queued_at_ = Time::min();
  uint32_t probes_missed_ = 0;
  Buffer frame_;
};

}  // namespace abreast::replica
