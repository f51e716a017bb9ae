// Finds a machine whose network passes ARP but not IP, as after a mistake in a filter.
//
// Both replicas of a pair ping the gateway from the service's address, so both answers come to the
// primary. Each also sends the other a copy. A gateway may ignore pings, and a switch may keep the
// machines apart, so silence alone proves nothing: each verdict needs something else that passes.
//
// A primary that hears nothing at all also hands the gateway a packet for the service's own
// address, as BFD's echo does (RFC 5881). A router forwards that back, whatever it does with pings.
#pragma once

#include "protocol/health/gateway_probe.h"
#include "protocol/wire/ping.h"

namespace abreast::replica {

// What each replica tells the other.
struct EchoNews {
  wire::MacAddress mac{};
  uint8_t hears_copies = 0;
  uint8_t gateway_echoes = 0;  // it has been known to answer every ping
  uint32_t pings = 0;          // so far
  uint32_t client_pings = 0;   // likewise, for PathProbe
};

class EchoProbe {
 public:
  // All of these must outlive it.
  EchoProbe(FramePort& port, const Settings& settings, const Clocks& clocks,
            const GatewayProbe& gateway)
      : port_(port), settings_(settings), clocks_(clocks), gateway_(gateway) {}

  // A replica of a pair calls it in each round in which it has a lease. The last is the primary's
  // finding, in this silence of its partner's: see CrossCheck.
  void advance(bool is_primary, Duration longest_interval = Duration::max(),
               bool a_card_loses = false);
  // For each IPv4 packet that arrives.
  void on_packet() { heard_at_ = clocks_.awake; }
  // True if it was one of this class's own.
  bool on_echo(const wire::Echo& echo, bool was_flooded);

  EchoNews news(uint32_t client_pings = 0) const;
  void on_news(const EchoNews& news, bool is_primary);
  void on_partner_gone() { partner_.reset(); }
  // A primary has yielded for this, so it may be the gateway that has stopped answering.
  void doubt_gateway() {
    gateway_echoes_ = false;
    answers_in_a_row_ = 0;
  }

  // The rest are for the primary. It is deaf or mute.
  bool primary_is_blocked() const;
  // The gateway's last few answers were all the backup's, which may or may not come to that.
  bool primary_is_missed() const;
  // Too little for a verdict, but enough for doubt: some of its pings have lately been lost, or the
  // last few have yet to be answered.
  bool primary_loses_pings() const;
  std::optional<Time> primary_unanswered_since() const;
  bool primary_has_lost_a_ping() const;
  // The gateway has lately answered each of them, or forwarded each of many hairpins back. Or only
  // some. Neither holds if it does neither for any.
  bool primary_passes_all() const;
  bool primary_passes_only_some() const;
  bool primary_was_answered_after(Time time) const { return answered_at_ > time; }
  bool backup_is_deaf() const;
  bool backup_is_mute() const;
  // A full network may drop just the backup's pings.
  void excuse_backup() { primarys_answers_ = 0; }
  // The latest time at which each machine's IP is known to have passed, as far as anything can
  // tell.
  Time primary_passed_at() const;
  Time backup_passed_at() const;

 private:
  void ping(const wire::MacAddress& to, wire::Ipv4Address address, uint16_t id);
  void count_lost_before(uint16_t sequence, bool was_flooded);
  void send_hairpin(const wire::MacAddress& gateway);
  bool pings_all_pass() const;
  bool hairpins_all_pass() const;
  bool hears_copies() const;

  FramePort& port_;
  const Settings& settings_;
  const Clocks& clocks_;
  const GatewayProbe& gateway_;
  std::optional<EchoNews> partner_;
  wire::Ipv4Address target_;
  bool gateway_echoes_ = false;
  int answers_in_a_row_ = 0;
  int backups_answers_ = 0;   // since the primary's last
  int primarys_answers_ = 0;  // since the backup's last
  uint32_t pings_ = 0;
  uint16_t answered_sequence_ = 0;  // a ping's number is the low half of that count
  int lost_pings_ = 0;              // of the primary's, lately
  bool answer_was_flooded_ = false;
  uint32_t backups_pings_at_miss_ = 0;
  int hairpins_sent_ = 0;  // these two since a card has been known to lose IP
  int hairpins_back_ = 0;
  Buffer frame_;
  // All by the awake clock.
  Time pinged_at_ = Time::min();
  Time pinging_since_{};
  Time heard_at_{};
  Time answered_at_{};
  Time lost_at_{};
  Time backup_answered_at_{};
  Time backup_missed_at_{};  // the first of those answers of the primary's
  Time copy_heard_at_ = Time::min();
  Time copy_reached_partner_at_{};
};

}  // namespace abreast::replica
