#include "replica/node.h"

#include "replica/backup.h"
#include "replica/primary.h"
#include "replica/spare.h"

namespace abreast::replica {

// A driver comes round at least every other heartbeat, unless it was kept from running.
constexpr int kHeartbeatsInLongestStep = 2;

Node::Node(Machine& machine, Settings settings, Time now) : replica_(machine, std::move(settings)) {
  replica_.clocks = {now, now};
  role_ = std::make_unique<Spare>(replica_);
}

void Node::set_time(Time now) {
  replica_.clocks.advance_to(now, replica_.settings.heartbeat * kHeartbeatsInLongestStep);
}

Time Node::advance() {
  Time next = role_->advance();
  if (!role_->successor()) return next;
  change_role();
  return replica_.clocks.now;
}

void Node::change_role() {
  std::optional<RoleName> successor = role_->successor();
  if (!successor) return;
  role_.reset();
  switch (*successor) {
    case RoleName::kSpare:
      role_ = std::make_unique<Spare>(replica_);
      break;
    case RoleName::kBackup:
      role_ = std::make_unique<Backup>(replica_);
      break;
    case RoleName::kPrimary:
      role_ = std::make_unique<Primary>(replica_);
      break;
  }
}

void Node::on_frame(Bytes bytes, bool checksum_trusted, Duration waited) {
  auto frame = wire::parse_frame(bytes);
  if (frame && frame->type == wire::kEtherTypeArp) {
    if (auto arp = wire::parse_arp(frame->payload)) return replica_.client_side.on_arp(*arp);
  } else if (frame && frame->type == wire::kEtherTypeIpv4) {
    if (wire::is_other_protocol(frame->payload)) return;
    auto packet = wire::parse_packet(frame->payload);
    if (packet && wire::ip_checksum_is_right(*packet) &&
        (checksum_trusted || wire::tcp_checksum_is_right(*packet))) {
      if (packet->segment.destination != replica_.settings.service_address) return;
      return role_->on_packet(frame->source, *packet, waited);
    }
  }
  ++malformed_packets_;
}

void Node::on_guest_record(Bytes record) {
  if (!replica_.guest) {
    if (record.empty() || record[0] != static_cast<uint8_t>(wire::RecordKind::kParked)) {
      return on_guest_lost("wrote nonsense");
    }
    replica_.guest.emplace(replica_.machine, replica_.secret, replica_.settings.max_connections);
    return;
  }
  Guest::Event event = replica_.guest->on_record(record);
  if (const auto* output = std::get_if<Output>(&event)) {
    role_->on_guest_output(*output);
  } else if (const auto* consumed = std::get_if<wire::Consumed>(&event)) {
    role_->on_guest_consumed(*consumed);
  } else if (std::holds_alternative<wire::Parked>(event)) {
    role_->on_guest_parked();
  } else if (std::holds_alternative<Guest::Broken>(event)) {
    on_guest_lost("wrote nonsense");
  }
}

void Node::on_guest_lost(const std::string& how) {
  role_->on_guest_lost(how);
  change_role();
}

void Node::on_link_up() { role_->on_link_up(); }

void Node::on_link_down(const std::string& reason) { role_->on_link_down(reason); }

void Node::on_message(Bytes bytes) {
  auto message = decode_message(bytes);
  if (!message || !role_->on_message(*message)) {
    role_->on_link_down("it sent a message that made no sense");
  }
  change_role();
}

void Node::on_image(ImageEvent event, uint64_t checkpoint) { role_->on_image(event, checkpoint); }

void Node::on_arbiter_reply(const ArbiterReply& reply) {
  role_->on_arbiter_reply(reply);
  if (replica_.seat)
    note_record(replica_.history, replica_.seat->record(), unix_ms(replica_.machine));
  change_role();
}

bool Node::restore_record() {
  if (!replica_.seat || replica_.seat->trust() == Seat::Trust::kSound) return false;
  replica_.seat->restore();
  return true;
}

Status Node::status() const {
  Status status{.malformed_packets = malformed_packets_};
  if (replica_.guest) status.offsets = replica_.guest->offsets();
  status.max_connections = replica_.settings.max_connections;
  status.resets_sent = replica_.client_side.resets_sent();
  if (replica_.seat) status.record = replica_.seat->record();
  if (replica_.seat && replica_.seat->vouched_at() != Time::min()) {
    status.arbiter_silent_for = replica_.clocks.now - replica_.seat->vouched_at();
  }
  role_->describe(status);
  if (replica_.seat && replica_.seat->trust() != Seat::Trust::kSound) {
    status.is_protected = false;
    status.record_lost = true;
    status.note =
        "The arbiter no longer has this pair's record, so no failover is possible. If this replica "
        "has the latest state, run `abreast restore-record`; if not, restart it.";
  }
  return status;
}

}  // namespace abreast::replica
