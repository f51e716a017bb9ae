#include "daemon/loop/fleet_agent_loop.h"

#include <spdlog/spdlog.h>

#include "base/json_text.h"
#include "base/random.h"
#include "config/machine_memory.h"
#include "daemon/admin/status_json.h"
#include "daemon/loop/fleet_status.h"
#include "daemon/loop/stop_signal.h"

namespace abreast::daemon {
namespace {

using Kind = io::EtcdRequest::Kind;
using Outcome = io::EtcdReply::Outcome;
using Role = fleet::Report::Role;

constexpr Duration kReplicaAnswersWithin = 300ms;
// Giving up any sooner would report as failed what the replica may yet do.
constexpr Duration kCommandIsSettledWithin = kCommandExpiresAfter + 1s;
constexpr Duration kPauseAfterError = 1s;
constexpr Duration kCallToReviveLasts = 5s;
constexpr Duration kStuckAfter = 10s;
constexpr int kRetriesPerInterval = 4;

// A joiner goes on growing while copies are being freed, so this is twice what a new copy leaves.
bool has_memory_to_spare() {
  constexpr uint64_t kReserveIsOneIn = 5;
  const guest::Gauge memory = config::machine_memory();
  return memory.has_room(memory.limit / kReserveIsOneIn);
}

// Which can then take the state over from a replica that has been put out.
bool hears_keeper(const nlohmann::json& status) {
  return std::ranges::any_of(status.at("seats"), [](const nlohmann::json& seat) {
    return seat.at("counts") == true && seat.at("heard") == true && seat.at("runs_guest") == false;
  });
}

Role role_named(const std::string& name) {
  return name == "spare"     ? Role::kSpare
         : name == "joining" ? Role::kJoining
         : name == "waiting" ? Role::kSilent
                             : Role::kMember;
}

}  // namespace

FleetAgentLoop::FleetAgentLoop(const config::Config& config, const config::Path& file)
    : config_(config),
      file_(std::filesystem::absolute(file)),
      program_(std::filesystem::read_symlink("/proc/self/exe")),
      registry_folder_(etcd_folder(config) + fleet::kRegistryFolder),
      first_access_(config.arbiter),
      etcd_(first_access_, config.arbiter.timeout),
      upkeep_(config, first_access_,
              {.etcd = [this](io::EtcdAccess renewed) { renewals_.post(std::move(renewed)); },
               .is_locked_out = [this] { return etcd_.is_locked_out(); }}),
      agent_({config.machine.name, config.machine.host, config.fleet.grace,
              config.fleet.claim_timeout},
             random_number()),
      status_(own_status("spare", "")),
      admin_(config.machine.admin_socket, [this](auto command) { return answer(command); }),
      web_(admin::serve_web(config.http, [this](auto command) { return answer(command); })) {}

void FleetAgentLoop::run() {
  spdlog::info("In the pool of {}, on the host {}.", config_.fleet.name, config_.machine.host);
  for (const StopSignal stop;;) {
    stepped_at_ = Clock::now();
    stopping_ = stop.received();
    if (stopping_ && !replica_) return;
    if (stopping_) replica_->ask_to_stop();
    try {
      std::this_thread::sleep_for(step());
    } catch (const std::exception& error) {
      spdlog::error("The agent carries on after this: {}", error.what());
      std::this_thread::sleep_for(kPauseAfterError);
    }
  }
}

bool FleetAgentLoop::is_stuck() const { return Clock::now() > stepped_at_.load() + kStuckAfter; }

bool FleetAgentLoop::can_be_spared() {
  {
    std::lock_guard lock(mutex_);
    if (status_.at("role") == "spare" && !exists(replica_socket(config_))) return true;
  }
  return can_spare_replica(Json::parse(answer("status")));
}

// Never a primary, though it has a backup: whatever stopped this agent may have stopped that one.
bool FleetAgentLoop::can_spare_replica(const Json& status) {
  if (status.at("role") == "backup") return status.at("protected");
  return status.at("role") != "primary";
}

Duration FleetAgentLoop::step() {
  while (auto access = renewals_.take()) etcd_.take_up(*access);
  fleet::Sight sight{.warm = copies_.warm(), .has_copies = !copies_.states().empty()};
  copies_.reap();
  look_at_replica(sight);
  if (stopping_ && !replica_) return {};
  if (!replica_) files_.keep(etcd_);
  const std::optional<Permit> permit = read_permit(config_);
  if ((!permit || look_at_permit(*permit, sight)) && agent_.wants_registry(sight.replica))
    look_at_board(sight);
  fleet::Plan plan = agent_.step(Clock::now(), sight);
  for (const std::string& sentence : plan.news) spdlog::info(sentence);
  for (const fleet::Change& change : plan.changes) apply(change);
  doubts_join_ = plan.doubts_join;
  bool same_order = std::exchange(order_, plan.order) == plan.order;
  const bool starts_replica = !replica_ && !order_.service.empty();
  if (starts_replica) start_replica();
  if ((!replica_ || plan.replica_is_idle) && plan.changes.empty())
    copies_.keep(etcd_, replica_ ? replica_->service() : "");
  publish();
  return same_order && !(starts_replica && replica_) ? plan.pause : Duration{};
}

// Asking how it is also gives it the latest order.
void FleetAgentLoop::look_at_replica(fleet::Sight& sight) {
  sight.replica_failed = std::exchange(start_failed_, false);
  if (auto ending = replica_ ? replica_->ending() : std::nullopt) {
    sight.replica_failed = !ending->empty() && replica_->service() == order_.service;
    note_ = ending->empty() ? "" : fmt::format("For {}: {}", replica_->service(), *ending);
    spdlog::info(ending->empty() ? fmt::format("Left {}.", replica_->service()) : note_);
    replica_.reset();
  }
  if (!replica_ && (replica_ = ReplicaProcess::adopt(replica_socket(config_))))
    spdlog::info("Adopted the replica of {}, which has outlived its agent.", replica_->service());
  Json status = own_status(replica_ ? "waiting" : "spare", replica_ ? replica_->service() : "");
  if (replica_) {
    // It must not take a place with settings that have since been changed. It leaves, and the same
    // order then starts another.
    bool stays = replica_->service() == order_.service &&
                 (replica_is_needed_ || !replica_->has_old_settings());
    std::string order = encode_order({stays ? order_.join_epoch : 0, !stays});
    try {
      Json told = Json::parse(admin::ask(replica_socket(config_), order, kReplicaAnswersWithin));
      if (told.contains("role")) status = std::move(told);
    } catch (const std::exception&) {
      // It is starting, ending or stalled.
    }
    sight.replica = {
        replica_->service(),    role_named(status["role"]),    status["epoch"],
        status["wants_backup"], status["standby"].is_string(), status.value("is_needed", false)};
  }
  const bool is_member = sight.replica && sight.replica->role == Role::kMember;
  if (is_member) note_.clear();
  // Why the last try failed is told all through the next, which will probably end the same way.
  if (replica_ && order_.join_epoch != 0 && !note_.empty()) status["note"] = note_;
  replica_is_needed_ = is_member && !hears_keeper(status);
  const bool keeps_copies = doubts_join_ && !is_member && has_memory_to_spare();
  if (fleet::is_placed(sight.replica) && !keeps_copies) copies_.end_all();
  status["copies"] = copies_.states();
  std::lock_guard lock(mutex_);
  if (Clock::now() < called_at_ + kCallToReviveLasts) sight.to_revive = called_to_revive_;
  status_ = std::move(status);
}

bool FleetAgentLoop::is_answer(const io::EtcdReply& reply) {
  const bool failed = reply.outcome == Outcome::kUnknown;
  if (failed && !arbiter_error_) spdlog::info("The last request to etcd failed: {}.", reply.error);
  arbiter_error_ = failed ? std::optional(reply.error) : std::nullopt;
  return !failed;
}

void FleetAgentLoop::look_at_board(fleet::Sight& sight) {
  io::EtcdReply reply = etcd_.execute(
      {registry_folder_ + fleet::FleetAgent::registry_part(sight.replica), Kind::kList});
  if (!is_answer(reply)) return;
  sight.registry = within(registry_folder_, reply.listing);
  if (sight.permit || !sight.registry->empty())
    sight.services = config::list_services(config_.fleet);
}

// A permit counts only while the record waits for it. False if etcd doesn't say.
bool FleetAgentLoop::look_at_permit(const Permit& permit, fleet::Sight& sight) {
  const io::EtcdReply reply =
      etcd_.execute({.key = etcd_folder(config_) + fleet::kRecordsFolder + permit.service});
  if (!is_answer(reply)) return false;
  const auto record = replica::decode_record(reply.value.value_or(""));
  if (record && record->lineage == permit.lineage && record->epoch == 0) {
    sight.permit = permit.service;
    return true;
  }
  if (record && read_permit(config_) == permit) {
    forget_permit(config_);
    spdlog::info("This machine is no longer to start {}, whose record has changed.",
                 permit.service);
  }
  return true;
}

void FleetAgentLoop::apply(const fleet::Change& change) {
  Kind kind = !change.to ? Kind::kRemove : change.from ? Kind::kSwap : Kind::kCreate;
  etcd_.execute(
      {registry_folder_ + change.key, kind, change.from.value_or(""), 0, change.to.value_or("")});
}

void FleetAgentLoop::start_replica() {
  try {
    replica_ = copies_.make_way_for(order_.service);
    if (!replica_)
      replica_ =
          std::make_unique<ReplicaProcess>(program_, file_, order_.service, upkeep_.credentials());
  } catch (const Error& error) {
    spdlog::info(note_ = fmt::format("For {}: {}", order_.service, error.what()));
    start_failed_ = true;
  }
}

void FleetAgentLoop::publish() {
  fleet::Presence presence{.host = config_.machine.host, .address = config_.link.address.text()};
  {
    std::lock_guard lock(mutex_);
    presence.take_status(json_text(status_));
  }
  if (presence.is_like(published_) && Clock::now() < publish_at_) return;
  presence.files = config::list_services(config_.fleet);
  {
    std::lock_guard lock(mutex_);
    services_ = presence.files;
  }
  presence.room_bytes = copies_.room_bytes();
  presence.interval_ms = config_.arbiter.touch_interval / 1ms;
  presence.written_unix_ms = wall_clock() / 1ms;
  const std::string key = presence_key(config_);
  io::EtcdReply reply =
      etcd_.execute({.key = key, .kind = Kind::kOverwrite, .new_value = encode_presence(presence)});
  published_ = presence;
  publish_at_ =
      Clock::now() + config_.arbiter.touch_interval / (reply.value ? 1 : kRetriesPerInterval);
}

FleetAgentLoop::Json FleetAgentLoop::own_status(const std::string& role,
                                                const std::string& service) const {
  Json status = Json::parse(admin::status_json(
      {.role = role},
      {.name = config_.machine.name, .service = service, .advice = upkeep_.advice()}));
  status["note"] = !service.empty() ? "The replica is starting, or has stalled."
                   : arbiter_error_ ? fmt::format("The arbiter is silent: {}.", *arbiter_error_)
                                    : note_;
  return status;
}

// On the admin and web threads. A replica that answers speaks for the machine.
std::string FleetAgentLoop::answer(std::string_view command) {
  if (decode_order(std::string(command))) throw Error("Only the agent gives orders.");
  if (command.starts_with(kCallToRevive)) {
    std::lock_guard lock(mutex_);
    called_to_revive_ = command.substr(std::strlen(kCallToRevive));
    called_at_ = Clock::now();
    return "{}";
  }
  bool can_stand_in = command == "status" || command == "measures";
  Json status;
  try {
    std::string told = admin::ask(replica_socket(config_), command,
                                  can_stand_in ? kReplicaAnswersWithin : kCommandIsSettledWithin);
    if (!can_stand_in) return told;
    status = Json::parse(told, nullptr, /*allow_exceptions=*/false);
  } catch (const Error&) {
    if (!can_stand_in) throw Error("This machine has no replica that answers.");
  }
  if (!status.is_object() && is_stuck())
    throw Error("This machine's agent is stuck, and no replica answers.");
  std::lock_guard lock(mutex_);
  if (!status.is_object()) status = status_;
  status["copies"] = status_.value("copies", Json::object());
  if (command == "measures") status["services"] = services_;
  return json_text(status);
}

}  // namespace abreast::daemon
