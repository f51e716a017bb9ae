#include "protocol/health/echo_probe.h"

namespace abreast::replica {
namespace {

constexpr Duration kPingEvery = 100ms;
constexpr Duration kGiveWayFor = 180ms;
// So that a path which only loses some has a dozen chances before a verdict.
constexpr Duration kPingAgainEvery = 25ms;
// No client is served by a deaf primary, so it must go before their second repeat, or soon after.
constexpr Duration kDeafAfter = 450ms;
// By clients that are waiting: see DeliveryProbe.
constexpr Duration kMuteBackupIsDoubtedWithin = 650ms;
// Nobody suffers from these two until the other replica fails.
constexpr Duration kMuteAfter = 1s;
constexpr Duration kCopiesLostAfter = 1500ms;
// A gateway may answer only a few pings a second, and then whose they are is chance. So a verdict
// needs so many answers: to the primary in a row beforehand, and to the backup alone meanwhile.
constexpr int kAnswersThatCount = 8;
constexpr int kLostPingsThatCount = 3;
constexpr Duration kLostPingsCountFor = 1s;  // without another
// A gateway that limits its answers may still forward freely. A card that loses a fifth each way
// passes the least of these about once in a thousand times, and the usual 50 next to never.
constexpr int kHairpinsPerPing = 6;
constexpr int kHairpinsThatCount = 16;

constexpr uint16_t kPrimarysId = 0xab01;
constexpr uint16_t kBackupsId = 0xab02;
constexpr uint16_t kHairpinId = 0xab03;

// Unlike a verdict, a doubt needs no more proof than this that the gateway answers pings.
bool is_recent(Time answered_at, Time now) {
  return answered_at != Time{} && now < answered_at + kLostPingsCountFor;
}

}  // namespace

void EchoProbe::advance(bool is_primary, Duration longest_interval, bool a_card_loses) {
  if (!a_card_loses) hairpins_sent_ = hairpins_back_ = 0;
  const ArpProbe* gateway = gateway_.gateway();
  if (gateway == nullptr || !partner_) return;
  const Time now = clocks_.awake;
  const bool is_missed = is_primary && gateway_echoes_ && now > answered_at_ + 2 * kPingEvery &&
                         now < answered_at_ + kMuteAfter;
  const bool is_new = is_primary && !gateway_echoes_ && now < pinging_since_ + kDeafAfter;
  // A gateway that answers as many as one machine sends may give all its answers to the primary.
  const bool gives_way = is_primary && primarys_answers_ > 1 &&
                         primarys_answers_ < kAnswersThatCount && primarys_answers_ % 2 == 0;
  const Duration usual = gives_way ? kGiveWayFor : kPingEvery;
  Duration interval = is_missed || is_new ? kPingAgainEvery : usual;
  if (is_recent(answered_at_, now) || a_card_loses) interval = std::min(interval, longest_interval);
  if (now < pinged_at_ + interval) return;
  const bool is_another = std::exchange(target_, gateway->target()) != gateway->target();
  if (is_another) {
    doubt_gateway();
    primarys_answers_ = 0;
  }
  if (is_another || now > pinged_at_ + 2 * kPingEvery || !gateway_.answers()) {
    pinging_since_ = now;
  }
  // Only then, since hairpins might use up a limit that the pings alone would have kept to.
  const bool adds_hairpins = a_card_loses && !pings_all_pass();
  pinged_at_ = now;
  ++pings_;
  const uint16_t id = is_primary ? kPrimarysId : kBackupsId;
  ping(gateway->mac(), target_, id);
  if (settings_.replicas_are_neighbours) ping(partner_->mac, target_, id);
  const bool hears_nothing =
      now > answered_at_ + 2 * kPingEvery && now > heard_at_ + kPingEvery / 2;
  if (is_primary && gateway_echoes_ && hears_nothing) send_hairpin(gateway->mac());
  for (int count = 0; adds_hairpins && count < kHairpinsPerPing; ++count)
    send_hairpin(gateway->mac());
}

// It is for the service's own address, so a router forwards it back.
void EchoProbe::send_hairpin(const wire::MacAddress& gateway) {
  ++hairpins_sent_;
  ping(gateway, settings_.service_address, kHairpinId);
}

bool EchoProbe::hairpins_all_pass() const {
  return hairpins_back_ >= kHairpinsThatCount && hairpins_back_ == hairpins_sent_;
}

bool EchoProbe::pings_all_pass() const {
  return !primary_has_lost_a_ping() && answered_sequence_ == static_cast<uint16_t>(pings_);
}

void EchoProbe::ping(const wire::MacAddress& to, wire::Ipv4Address address, uint16_t id) {
  const auto packet = wire::make_ping(settings_.service_address, address,
                                      uint32_t{id} << 16 | static_cast<uint16_t>(pings_));
  frame_.clear();
  wire::append_frame(frame_, {to, settings_.mac, wire::kEtherTypeIpv4, packet});
  port_.send_frame_ahead(frame_);
}

bool EchoProbe::on_echo(const wire::Echo& echo, bool was_flooded) {
  const uint32_t id = echo.token >> 16;
  if (id == kHairpinId && echo.source == settings_.service_address) {
    ++hairpins_back_;
    return true;
  }
  if (id != kPrimarysId && id != kBackupsId) return false;
  if (!echo.is_reply && echo.source == settings_.service_address) {
    copy_heard_at_ = clocks_.awake;
    return true;
  }
  if (!echo.is_reply || echo.source != target_) return false;
  if (id == kBackupsId) {
    backup_answered_at_ = clocks_.awake;
    primarys_answers_ = 0;
    backups_answers_ = std::min(backups_answers_ + 1, kAnswersThatCount);
    return true;
  }
  if (clocks_.awake > answered_at_ + kPingEvery * 3 / 2) answers_in_a_row_ = 0;
  answers_in_a_row_ = std::min(answers_in_a_row_ + 1, kAnswersThatCount);
  gateway_echoes_ |= answers_in_a_row_ == kAnswersThatCount;
  answered_at_ = clocks_.awake;
  count_lost_before(static_cast<uint16_t>(echo.token), was_flooded);
  backups_answers_ = 0;
  if (primarys_answers_ == 0) {
    backup_missed_at_ = clocks_.awake;
    backups_pings_at_miss_ = partner_ ? partner_->pings : 0;
  }
  primarys_answers_ = std::min(primarys_answers_ + 1, kAnswersThatCount);
  return true;
}

// An answer whose number is not awaited is for the last primary, or has been overtaken.
void EchoProbe::count_lost_before(uint16_t sequence, bool was_flooded) {
  const uint16_t skipped = sequence - answered_sequence_ - 1;
  if (skipped >= static_cast<uint16_t>(pings_ - answered_sequence_)) return;
  answered_sequence_ = sequence;
  if (clocks_.awake > lost_at_ + kLostPingsCountFor) lost_pings_ = 0;
  // A switch may lose what it floods, which is no fault of this machine's.
  const bool flood_lost_it = std::exchange(answer_was_flooded_, was_flooded) || was_flooded;
  if (skipped == 0 || flood_lost_it || gateway_.is_behind_a_queue()) return;
  // One outage is no lasting loss.
  lost_pings_ = std::min(lost_pings_ + 1, kLostPingsThatCount);
  lost_at_ = clocks_.awake;
}

bool EchoProbe::hears_copies() const { return clocks_.awake < copy_heard_at_ + kDeafAfter; }

EchoNews EchoProbe::news(uint32_t client_pings) const {
  return {settings_.mac, hears_copies(), gateway_echoes_, pings_, client_pings};
}

void EchoProbe::on_news(const EchoNews& news, bool is_primary) {
  if (!partner_ || news.hears_copies != 0) copy_reached_partner_at_ = clocks_.awake;
  if (!partner_) {
    pinging_since_ = clocks_.awake;
    primarys_answers_ = lost_pings_ = 0;
    answered_sequence_ = static_cast<uint16_t>(pings_);
  }
  partner_ = news;
  // A backup that is deaf could not find that out for itself once it had taken over.
  if (!is_primary) gateway_echoes_ = news.gateway_echoes != 0;
}

// Frames are read in order, so whatever came before the gateway's last answer to ARP has been seen.
bool EchoProbe::primary_is_blocked() const {
  if (!gateway_echoes_ || !partner_ || !gateway_.answers()) return false;
  const Time since = std::max(pinging_since_, answered_at_);
  const Time until = std::min(gateway_.gateway()->answer_arrived_at(), pinged_at_);
  const bool is_deaf =
      !gateway_.is_behind_a_queue() && until > std::max(since, heard_at_) + kDeafAfter;
  // No queue would hold up only the primary's pings.
  const bool is_mute = backups_answers_ == kAnswersThatCount &&
                       std::min(backup_answered_at_, until) > since + kMuteAfter;
  return is_deaf || is_mute;
}

// It lapses, since the pings stop if no gateway is known any more.
bool EchoProbe::primary_is_missed() const {
  return gateway_echoes_ && backup_answered_at_ > answered_at_ + 3 * kPingEvery &&
         is_recent(backup_answered_at_, clocks_.awake);
}

bool EchoProbe::primary_loses_pings() const {
  return gateway_echoes_ && lost_pings_ == kLostPingsThatCount && !hairpins_all_pass() &&
         clocks_.awake < lost_at_ + kLostPingsCountFor && !gateway_.is_behind_a_queue();
}

std::optional<Time> EchoProbe::primary_unanswered_since() const {
  const bool awaits = is_recent(answered_at_, clocks_.awake) && !hairpins_all_pass() &&
                      static_cast<uint16_t>(pings_ - answered_sequence_) >= kLostPingsThatCount;
  return awaits ? std::optional(answered_at_) : std::nullopt;
}

bool EchoProbe::primary_has_lost_a_ping() const {
  return lost_pings_ > 0 && clocks_.awake < lost_at_ + kLostPingsCountFor;
}

bool EchoProbe::primary_passes_all() const {
  return (is_recent(answered_at_, clocks_.awake) && pings_all_pass()) || hairpins_all_pass();
}

// The hairpins of the last ping may be on their way.
bool EchoProbe::primary_passes_only_some() const {
  const bool loses_hairpins =
      hairpins_back_ > 0 && hairpins_sent_ - hairpins_back_ > kHairpinsPerPing;
  return is_recent(answered_at_, clocks_.awake) ? !primary_passes_all() : loses_hairpins;
}

// One that stutters hardly pings.
bool EchoProbe::backup_is_mute() const {
  return gateway_echoes_ && partner_ &&
         partner_->pings - backups_pings_at_miss_ >= uint32_t{kAnswersThatCount} &&
         primarys_answers_ == kAnswersThatCount && answered_at_ > backup_missed_at_ + kMuteAfter;
}

// If the gateway answers no ping, no wait would show the primary to be blocked.
Time EchoProbe::primary_passed_at() const { return gateway_echoes_ ? answered_at_ : clocks_.awake; }

Time EchoProbe::backup_passed_at() const {
  if (gateway_echoes_) return backup_answered_at_;
  return std::max(backup_answered_at_, clocks_.awake - kMuteBackupIsDoubtedWithin);
}

bool EchoProbe::backup_is_deaf() const {
  return partner_ && hears_copies() && clocks_.awake < answered_at_ + kDeafAfter &&
         pinged_at_ > std::max(pinging_since_, copy_reached_partner_at_) + kCopiesLostAfter;
}

}  // namespace abreast::replica
