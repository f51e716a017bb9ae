#include "protocol/egress/echo_probe.h"

#include "protocol/wire/big_endian.h"

namespace abreast::replica {
namespace {

constexpr Duration kPingEvery = 100ms;
// So that a path which only loses some has a dozen chances before a verdict.
constexpr Duration kPingAgainEvery = 25ms;
// No client is served by a deaf primary, so it must go before their second repeat, or soon after.
constexpr Duration kDeafAfter = 450ms;
// Nobody suffers from these two until the other replica fails.
constexpr Duration kMuteAfter = 1s;
constexpr Duration kCopiesLostAfter = 1500ms;
// A gateway may answer only a few pings a second, and then whose they are is chance. So a verdict
// needs so many answers: to the primary in a row beforehand, and to the backup alone meanwhile.
constexpr int kAnswersThatCount = 8;

constexpr size_t kEchoBytes = 8;
constexpr uint8_t kEchoReply = 0;
constexpr uint8_t kEchoRequest = 8;
constexpr uint16_t kPrimarysId = 0xab01;
constexpr uint16_t kBackupsId = 0xab02;

}  // namespace

void EchoProbe::advance(bool is_primary) {
  const ArpProbe* gateway = gateway_.gateway();
  if (gateway == nullptr || !partner_) return;
  const Time now = clocks_.awake;
  const bool is_missed = is_primary && gateway_echoes_ && now > answered_at_ + 2 * kPingEvery &&
                         now < answered_at_ + kMuteAfter;
  const bool is_new = is_primary && !gateway_echoes_ && now < pinging_since_ + kDeafAfter;
  if (now < pinged_at_ + (is_missed || is_new ? kPingAgainEvery : kPingEvery)) return;
  const bool is_another = std::exchange(target_, gateway->target()) != gateway->target();
  if (is_another) doubt_gateway();
  if (is_another || now > pinged_at_ + 2 * kPingEvery || !gateway_.answers()) {
    pinging_since_ = now;
  }
  pinged_at_ = now;
  const uint16_t id = is_primary ? kPrimarysId : kBackupsId;
  ping(gateway->mac(), id);
  if (settings_.replicas_are_neighbours) ping(partner_->mac, id);
}

void EchoProbe::ping(const wire::MacAddress& to, uint16_t id) {
  std::array<uint8_t, wire::kIpHeaderBytes + kEchoBytes> packet{};
  wire::store_ip_header(packet.data(),
                        {.source = settings_.service_address,
                         .destination = target_,
                         .protocol = wire::kProtocolIcmp,
                         .total_bytes = packet.size()},
                        false);
  uint8_t* echo = &packet[wire::kIpHeaderBytes];
  echo[0] = kEchoRequest;
  wire::store16(echo + 2, static_cast<uint16_t>(~((kEchoRequest << 8) + id)));
  wire::store16(echo + 4, id);
  frame_.clear();
  wire::append_frame(frame_, {to, settings_.mac, wire::kEtherTypeIpv4, packet});
  port_.send_frame_ahead(frame_);
}

bool EchoProbe::on_icmp(Bytes packet) {
  const auto header = wire::parse_ip_header(packet);
  if (!header || packet.size() < header->header_bytes + kEchoBytes) return false;
  const uint8_t* echo = &packet[header->header_bytes];
  const uint16_t id = wire::load16(echo + 4);
  if (id != kPrimarysId && id != kBackupsId) return false;
  if (echo[0] == kEchoRequest && header->source == settings_.service_address) {
    copy_heard_at_ = clocks_.awake;
    return true;
  }
  if (echo[0] != kEchoReply || header->source != target_) return false;
  if (id == kBackupsId) {
    backup_answered_at_ = clocks_.awake;
    backups_answers_ = std::min(backups_answers_ + 1, kAnswersThatCount);
    return true;
  }
  if (clocks_.awake > answered_at_ + kPingEvery * 3 / 2) answers_in_a_row_ = 0;
  answers_in_a_row_ = std::min(answers_in_a_row_ + 1, kAnswersThatCount);
  gateway_echoes_ |= answers_in_a_row_ == kAnswersThatCount;
  answered_at_ = clocks_.awake;
  backups_answers_ = 0;
  return true;
}

bool EchoProbe::hears_copies() const { return clocks_.awake < copy_heard_at_ + kDeafAfter; }

EchoNews EchoProbe::news() const { return {settings_.mac, hears_copies(), gateway_echoes_}; }

void EchoProbe::on_news(const EchoNews& news, bool is_primary) {
  if (!partner_ || news.hears_copies != 0) copy_reached_partner_at_ = clocks_.awake;
  if (!partner_) pinging_since_ = clocks_.awake;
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

bool EchoProbe::backup_is_deaf() const {
  return partner_ && hears_copies() && clocks_.awake < answered_at_ + kDeafAfter &&
         pinged_at_ > std::max(pinging_since_, copy_reached_partner_at_) + kCopiesLostAfter;
}

}  // namespace abreast::replica
