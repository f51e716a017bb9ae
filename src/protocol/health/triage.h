// Judges which replica of a pair is the sick one, by the same rules in both roles.
//
// Without a spare, to put the other replica out can't be undone. So it takes
// evidence of being well. Each replica measures the same vital signs all the time, and sends them
// with each heartbeat or ack. A sign counts against a replica only if its partner's was better,
// since a gateway that is down, or a host that is crowded, is the fault of neither.
//
//   well        puts its partner out at once
//   doubtful    waits, so a partner that lives and is well wins the record
//   sick        waits for longer, and as the primary asks its backup to take over
//
// Those waits have deadlines, because the partner may be dead. Only a replica whose guest stands
// still waits for as long as that lasts: it could answer nobody if it were alone.
#pragma once

#include "protocol/flow/controller.h"
#include "protocol/health/cross_check.h"
#include "protocol/health/gateway_probe.h"

namespace abreast::replica {

enum class Health : uint8_t {
  kHealthy,
  kGuestStuck,
  kClientsUnreachable,
  kGuestSlow,
  kLossy,
  kHeldUp,
  kBlocked,
  kCopierStarved,
  kSlowCard,
  kLeftOutOnTrial,  // no diagnosis: clients wait, and the other two machines may do better
  kDiskFailed,      // and without the arbiter no keeper can stand in
};
// Of a primary that isn't healthy. Completes "... because".
const char* describe(Health health);

// What a replica tells its partner of itself.
struct Vitals {
  uint32_t probes_missed = 0;  // so far
  uint8_t reaches_gateway = 0;
  uint8_t held_up_percent = 0;  // of the time, lately
  uint8_t loss = 0;             // how many more probes than its partner it has lately missed
  uint8_t guest_stands_still = 0;
  uint16_t longest_pause_ms = 0;   // lately, in a pair
  uint8_t hears_only_partner = 0;  // see GatewayProbe::shun_neighbour()
  uint8_t doubts_cards = 0;        // so both are to check theirs
  CardCheck::Finding card;
};

class Triage {
 public:
  // What only the primary of a pair can know.
  struct Symptoms {
    Duration guest_stuck_for{};
    std::optional<Duration> twin_ahead_for;  // nothing in periodic mode, where it doesn't run
    Duration parking_for{};
    bool guest_crawls = false;
    bool copier_is_starved = false;
    bool has_runaway = false;  // see RunawayGuard
    bool disk_holds_all_up = false;
    bool clients_wait = false;
    bool is_congested = false;
    bool waits_for_network = false;  // see Controller
    bool backup_reaches_clients = false;
    bool is_blocked = false;  // see EchoProbe for these four
    bool loses_pings = false;
    bool lacks_an_echo = false;
    std::optional<Time> pings_unanswered_since;
    std::optional<Cause> backup_must_go;
    Duration link_queueing{};
    Duration third_seats_queueing{};
    bool has_warm_spare = false;
    std::string_view backup;  // its name
  };

  // All of these must outlive it.
  Triage(LinkPort& link, const Settings& settings, const Clocks& clocks,
         const GatewayProbe& gateway, const CrossCheck& cross_check)
      : link_(link),
        settings_(settings),
        clocks_(clocks),
        gateway_(gateway),
        cross_check_(cross_check) {}

  // A round of the driver begins, `late` after it was due. The last one `worked` for that long.
  void on_round(Duration late, Duration worked, bool guest_is_busy, bool is_in_pair);
  void on_guest_progress() { guest_moved_at_ = clocks_.awake; }
  Vitals vitals() const;

  // A partner that is heard may itself have heard nothing for a while, which is a silence too.
  void on_partner(const Vitals& vitals, Duration deaf_for = {});
  // This replica's own signs stay, or a sick machine would rejoin as a healthy one.
  void on_partner_gone();

  // How long a silence to bear, if that is more than the settings say. The primary can be the more
  // patient, since clients' requests wait safely for it meanwhile.
  Duration shared_forbearance() const;  // leases last as long
  Duration primarys_forbearance() const;
  Duration backups_forbearance() const;
  // Then the backup must send something while the primary is silent, for its machine to answer.
  bool backup_may_forbear() const { return bearable(longest_pause_) > shared_forbearance(); }
  // How often to probe the gateway, if more often than usual.
  Duration probe_interval() const;
  // Likewise for the primary's pings, since a card may pass ARP and lose IP.
  Duration ping_interval(bool has_lost_one) const;

  // Ask in each round in which this replica would put its partner out, and the arbiter answers.
  // Once true it stays so, until never_mind().
  bool may_put_out();
  void never_mind();
  // There is evidence against this replica, and not just a lack of fresh evidence for it.
  bool makes_way() const;
  // Then the gateway must be probed and its answers read, whatever else is going on.
  bool seeks_evidence() const { return wanted_since_.has_value(); }

  // The primary calls it in each round, with nothing while the record names no backup.
  void examine_primary(const std::optional<Symptoms>& symptoms);
  Health primarys_health() const { return health_; }
  // It is waiting for its backup to take over, and makes no checkpoint meanwhile.
  bool primary_stands_aside() const;
  // This primary has left that machine out, to try the spare in its place.
  void on_trying_without(const std::string& machine);
  // The backup has taken over from a primary that said this of itself.
  void on_took_over(Health primarys);

  bool guest_stands_still() const;
  bool is_well() const { return !guest_stands_still() && grade() == Grade::kWell; }
  // Since when the replicas have not heard each other, by the awake clock.
  Time in_touch_at() const { return in_touch_at_; }
  // A card that is too slow loses frames too.
  bool is_lossy() const { return is_lossy_ || clocks_.now < card_is_too_slow_until_; }
  bool checks_card() const { return doubts_cards() || (partner_ && partner_->doubts_cards != 0); }
  bool partner_stutters() const;
  // False for a spare that still has what it was put out for: clients would suffer from that again.
  bool is_fit_to_join() const;

 private:
  enum class Grade { kWell, kDoubtful, kSick };

  static Duration bearable(Duration pause);

  void follow_loss();
  void follow_card();
  void listen_to_partners_machine();
  Duration partners_longest_pause() const;
  bool partner_is_only_held_up() const;
  bool is_ailing() const {
    return health_ != Health::kHealthy && health_ != Health::kLeftOutOnTrial;
  }
  // Unless `is_strict`, the gateway's last answer may be old, and one may be on its way.
  Grade grade(bool is_strict = true) const;
  bool lacks_gateways_answer(bool is_strict) const;
  int missed_in_silence() const;
  bool doubts_cards() const {
    return clocks_.awake < cards_doubted_at_ + tuning::kCardsAreCheckedFor;
  }
  bool card_is_slower() const;
  bool card_loses_more() const;
  bool partners_card_is_worse() const;
  double excess_held_up() const;
  bool hears_partner() const;
  Health guests_health(const Symptoms& symptoms) const;
  Health machines_health(const Symptoms& symptoms) const;
  bool takeovers_are_futile() const;
  bool is_next_to_be_left_out(const Symptoms& symptoms, bool must_part) const;

  LinkPort& link_;
  const Settings& settings_;
  const Clocks& clocks_;
  const GatewayProbe& gateway_;
  const CrossCheck& cross_check_;

  Time round_at_ = Time::max();
  double held_up_ = 0;
  Duration longest_pause_{};
  Time paused_at_{};
  Time guest_moved_at_{};  // by the awake clock, as are the times below
  uint32_t probes_missed_ = 0;
  int loss_ = 0;
  bool is_lossy_ = false;
  Time loss_halved_at_{};
  Time cards_doubted_at_ = Time::min();
  Time card_is_too_slow_until_ = Time::min();  // by the other clock

  std::optional<Vitals> partner_;
  Time partner_heard_at_{};
  Time in_touch_at_{};                    // both ways
  std::optional<uint64_t> acknowledged_;  // while the partner is quiet
  Time machine_answered_at_ = Time::min();
  double last_partners_held_up_ = 0;
  Time parted_at_ = Time::min();
  std::optional<Time> wanted_since_;
  bool is_cleared_ = false;

  Health health_ = Health::kHealthy;
  bool has_runaway_ = false;
  bool doubts_ip_ = false;
  bool loses_ip_ = false;
  Time healthy_at_{};
  Time ailing_at_{};  // or it had no backup
  std::optional<Time> verdict_since_;
  int futile_takeovers_ = 0;
  Time unpaired_at_{};
  Time unqueued_at_{};  // when clients last waited for no queue of this machine's
  std::string left_out_;
  Time left_out_at_ = Time::min();
  Time primary_left_out_at_ = Time::min();
};

}  // namespace abreast::replica
