#include "replica/spare.h"

#include <fmt/core.h>

namespace abreast::replica {
namespace {

constexpr Duration kReadEvery = 100ms;
constexpr Duration kWelcomeWithin = 4s;

}  // namespace

Spare::Spare(Replica& replica) : Role(replica), first_request_id_(replica.last_request_id + 1) {
  replica.client_side.silence();
  replica.machine.hang_up();
  replica.switchover.fail("this replica lost its place in the pair");
  replica.seat.reset();
  replica.guest.reset();
  replica.secret = {};
  replica.service_clock = {};
  replica.self = {replica.settings.name, replica.settings.link_address,
                  random_number(replica.machine), replica.settings.host};
  replica.machine.start_guest();
}

Time Spare::advance() {
  Time now = replica_.clocks.now;
  if (dialled_at_ && now > *dialled_at_ + kWelcomeWithin) on_link_down("it did not answer");
  if (now >= next_read_) {
    next_read_ = now + kReadEvery;
    replica_.machine.ask_arbiter({.id = ++replica_.last_request_id});
  }
  return next_read_;
}

void Spare::on_arbiter_reply(const ArbiterReply& reply) {
  if (reply.id < first_request_id_) return;
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return set_note("The arbiter is silent.");
  record_ = reply.text ? decode_record(*reply.text) : std::nullopt;
  if (!record_) {
    return set_note(
        "The arbiter has no record of this pair: run `abreast create` for a new service, or "
        "`abreast restore-record` on a running primary.");
  }
  if (replica_.guest && !dialled_at_) look_for_place(*record_, reply.version);
}

void Spare::look_for_place(const Record& record, int64_t version) {
  bool names_us = record.primary.name == replica_.settings.name;
  if (record.epoch == 0 && names_us && replica_.machine.may_start_empty(record.lineage)) {
    start_empty(record, version);
  } else if (names_us && !record.backup) {
    set_note(
        "The service's state was only on this machine, and is lost. To start it empty, run "
        "`abreast create --discard-state`.");
  } else if (record.epoch == 0) {
    set_note(fmt::format("Waiting for {} to start the service.", record.primary.name));
  } else if (record.backup) {
    set_note(fmt::format(
        "The record names {} and {}. If both have lost their state, only `abreast create "
        "--discard-state` starts the service again, empty.",
        record.primary.name, record.backup->name));
  } else if (record.primary.shares_host_with(replica_.self)) {
    set_note(fmt::format("The primary is on this host too, {}.", replica_.self.host));
  } else if (replica_.join_epoch.value_or(record.epoch) != record.epoch) {
    note_ = "Waiting for a claim to the empty place.";
  } else if (replica_.settings.mode != Mode::kSolo) {
    dialled_at_ = replica_.clocks.now;
    replica_.machine.dial(record.primary.address);
  }
}

void Spare::start_empty(const Record& record, int64_t version) {
  Machine& machine = replica_.machine;
  machine.random_bytes(replica_.secret);
  machine.seed_guest();
  replica_.history.clear();
  replica_.service_clock.follow(machine.wall_clock_ns(), replica_.clocks.now);
  replica_.seat.emplace(machine, replica_.clocks, replica_.last_request_id, record, version);
  become(RoleName::kPrimary, "Starting the service empty, as the operator has allowed.");
}

void Spare::on_link_up() { dialled_at_ = replica_.clocks.now; }

void Spare::on_link_down(const std::string& reason) {
  replica_.machine.hang_up();
  dialled_at_.reset();
  set_note(fmt::format("Cannot join the primary: {}.", reason));
}

bool Spare::on_message(const Message& message) {
  const auto* welcome = std::get_if<Welcome>(&message.body);
  if (welcome == nullptr || !dialled_at_) return false;
  // Where we dialled may be stale, and another service may be there now.
  if (!record_ || welcome->record.lineage != record_->lineage) return false;
  Machine& machine = replica_.machine;
  const std::string& primary = welcome->record.primary.name;
  auto obstacle = obstacle_to_joining(machine.guest_fingerprint(), welcome->fingerprint);
  if (welcome->mode != replica_.settings.mode) obstacle = "the two guests' modes differ";
  if (obstacle) {
    machine.fail(fmt::format("This machine cannot be the twin of {}: {}.", primary, *obstacle));
    return true;
  }
  replica_.secret = welcome->secret;
  replica_.history = welcome->history;
  replica_.seat.emplace(machine, replica_.clocks, replica_.last_request_id, welcome->record,
                        welcome->version);
  become(RoleName::kBackup, fmt::format("Joining {} in epoch {}.", primary, message.epoch));
  return true;
}

void Spare::on_guest_lost(const std::string& how) {
  if (!replica_.guest) {
    return replica_.machine.fail(fmt::format("The guest {} before it could start.", how));
  }
  become(RoleName::kSpare, fmt::format("The waiting guest {}; starting another.", how));
}

void Spare::set_note(const std::string& note) {
  if (std::exchange(note_, note) != note) replica_.machine.log(note);
}

void Spare::describe(Status& status) const {
  status.role = "spare";
  status.record = record_;
  status.note = note_;
}

}  // namespace abreast::replica
