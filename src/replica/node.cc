#include "replica/node.h"

#include <fmt/core.h>

#include "replica/backup.h"
#include "replica/primary.h"
#include "replica/spare.h"

namespace abreast::replica {

// A driver comes round at least every other heartbeat, unless it was kept from running.
constexpr int kHeartbeatsInLongestStep = 2;
constexpr Duration kSwitchoverBeginsWithin = 2s;
constexpr const char* kWaitingToLeave =
    "Asked to stop, but the service can't do without this replica yet: it will end once another "
    "serves alone. SIGKILL ends it at once, with whatever state only it has.";

Node::Node(Machine& machine, Settings settings, Time now) : replica_(machine, std::move(settings)) {
  replica_.clocks = {now, now};
  role_ = std::make_unique<Spare>(replica_);
}

void Node::set_time(Time now) {
  replica_.clocks.advance_to(now, replica_.settings.heartbeat * kHeartbeatsInLongestStep);
}

Time Node::advance() {
  if (!replica_.relayed.empty()) take_relayed();
  if (replica_.leaving || replica_.switchover.asked()) keep_switchover();
  Time next = role_->advance();
  if (!replica_.relayed.empty() && role_->wants_packets()) next = replica_.clocks.now;
  if (!role_->successor()) return next;
  change_role();
  return replica_.clocks.now;
}

void Node::change_role() {
  std::optional<RoleName> successor = role_->successor();
  if (!successor) return;
  note_history();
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
  replica_.turn.reset();
}

void Node::note_history() {
  if (!replica_.seat) return;
  note_record(replica_.history, replica_.seat->record(), unix_ms(replica_.machine));
}

void Node::take_relayed() {
  while (!replica_.relayed.empty() && role_->wants_packets()) {
    auto [next_hop, bytes] = replica_.relayed.take();
    auto packet = wire::parse_packet(bytes);
    if (packet && packet->segment.destination == replica_.settings.service_address) {
      role_->on_packet(next_hop, *packet, {});
    }
  }
}

void Node::keep_switchover() {
  Switchover& switchover = replica_.switchover;
  if (switchover.asked() &&
      switchover.in_state_for(replica_.clocks.now) > kSwitchoverBeginsWithin) {
    switchover.fail(
        "the backup was not ready: it must be hearing from the arbiter, and from the witness");
  }
  if (!replica_.leaving || switchover.under_way() || !replica_.seat) return;
  const Record& record = replica_.seat->record();
  if (record.primary == replica_.self && record.backup) request_switchover();
}

std::optional<std::string> Node::request_switchover() {
  if (replica_.switchover.under_way()) return "A switchover is under way already.";
  Status now = status();
  if (now.is_protected) {
    replica_.switchover.ask(replica_.clocks.now);
    return std::nullopt;
  }
  if (now.role == "spare") return "This machine is not in the pair.";
  bool has_backup = now.record && now.record->backup;
  return fmt::format("The pair is not protected{}.{}{}", has_backup ? "" : ": it has no backup",
                     now.note.empty() ? "" : " ", now.note);
}

void Node::leave() {
  if (std::exchange(replica_.leaving, true)) return;
  bool at_once = role_->may_end() || status().is_protected;
  replica_.machine.log(at_once ? "Asked to stop." : kWaitingToLeave);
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
  if (const auto* relay = message ? std::get_if<Relay>(&message->body) : nullptr) {
    return replica_.relayed.push(relay->next_hop, relay->packet);
  }
  if (!message || !role_->on_message(*message)) {
    std::optional<std::string> mismatch = version_mismatch(bytes);
    // Only a replica without state may give up: any other is better off just dropping the link.
    if (mismatch && !replica_.seat) {
      return replica_.machine.fail(
          fmt::format("This machine cannot join the primary: {}.", *mismatch));
    }
    role_->on_link_down(mismatch.value_or("it sent a message that made no sense"));
  }
  change_role();
}

void Node::on_image(ImageEvent event, uint64_t checkpoint) { role_->on_image(event, checkpoint); }

void Node::on_arbiter_reply(const ArbiterReply& reply) {
  role_->on_arbiter_reply(reply);
  note_history();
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
  if (replica_.leaving && !status.is_protected) status.note = kWaitingToLeave;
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
