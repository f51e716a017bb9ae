#include "sim/given_up.h"

#include "sim/client.h"
#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

// A backup hears of it by its next heartbeat, or loses its lease.
constexpr Duration kFallsSilentWithin = 700ms;

void GivenUp::on_record(const replica::Record& record) {
  if (!record_) {
    world_.count("revivals beside a history that went on");
    world_.history->fork(world_.oracle->last_ledger());
    for (const auto& client : world_.clients) client->expect_reset();
    // Both histories may do again what the server does of its own accord, or is told to.
    const Scenario& scenario = world_.scenario;
    if (scenario.dialling_ports > 0 || scenario.datagrams || scenario.deploys ||
        scenario.restarts || scenario.crash_takes) {
      world_.count("limit: two histories went on, with more to judge than their clients");
      world_.no_evidence_was_left = true;
    }
  }
  if (record_ && !record.is_later_than(*record_)) return;
  if (record_ && record.backup == record_->primary) world_.oracle->on_exchange(record);
  record_ = record;
}

bool GivenUp::has(const Host& host) const {
  if (!record_) return false;
  const replica::Record* own = host.record();
  return own != nullptr && own->restoration == record_->restoration &&
         !host.is(world_.oracle->record().primary);
}

void GivenUp::on_frame(const Host& sender, Bytes bytes) {
  const std::optional<Time>& told_at =
      told_at_.at((sender.follows() ? sender.peer() : sender).index());
  world_.require(
      !told_at || world_.now() < *told_at + (sender.follows() ? kFallsSilentWithin : 1ms),
      "revival: {} spoke after its primary had been told of it", sender.name());
  const wire::Frame frame = wire::parse_frame(bytes).value();
  const std::optional<wire::Packet> packet =
      frame.type == wire::kEtherTypeArp ? std::nullopt : wire::parse_packet(frame.payload);
  if (!packet) return;
  if (!packet->segment.payload.empty()) world_.count("answers of a history that had been given up");
  world_.history->fork(sender.books().entered());
  for (const auto& client : world_.clients) client->on_given_up(packet->segment);
}

void GivenUp::on_told(const Host& host, uint64_t restoration) {
  std::optional<Time>& told_at = told_at_.at(host.index());
  if (record_ && restoration > record_->restoration && !told_at) told_at = world_.now();
}

void GivenUp::before_discarding_state(const Host& host) const {
  world_.require(!record_ || !host.is(record_->primary) || host.state() == nullptr ||
                     host.stopping() || host.is(world_.oracle->record().primary),
                 "revival: {} threw away the last copy of its answers", host.name());
}

}  // namespace abreast::sim
