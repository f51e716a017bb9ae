#include "daemon/loop/loop.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "base/poll.h"
#include "config/machine_memory.h"
#include "daemon/admin/deploy_json.h"
#include "daemon/admin/history_json.h"
#include "daemon/admin/status_json.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/hold_up_log.h"
#include "daemon/loop/last_archive.h"
#include "daemon/loop/limit_log.h"
#include "daemon/loop/machine_advice.h"
#include "daemon/loop/mount_advice.h"
#include "daemon/loop/replica_process.h"
#include "daemon/loop/settings.h"
#include "daemon/loop/stop_signal.h"
#include "daemon/loop/stray_signals.h"
#include "daemon/loop/watchdog.h"
#include "daemon/loop/work_meter.h"
#include "io/launch/polling_governor.h"
#include "io/launch/program.h"
#include "io/log/process_log.h"
#include "protocol/flow/controller.h"
#include "protocol/flow/tuning.h"

namespace abreast::daemon {
namespace {

using replica::Channel;

// Of the guest's records, so many are read between two looks at the clock.
constexpr size_t kRecordsForEachLook = 64;
// A guest that has input and says nothing for this long may be dying.
constexpr Duration kLookAtQuietGuestAfter = 5ms;
// The pause is longer than other seats wait for a machine that says that it will load the service.
constexpr int kQuickStarts = 16;  // enough to try each of the kept files
constexpr Duration kPauseBetweenFailedStarts = 30s;
constexpr const char* kGuestAwaitsMemory =
    "The server stands still, since this machine has no memory left to hold it twice. Free some, "
    "or restart the service on larger machines.";
constexpr const char* kNoRoomForShadow =
    "This machine has too little memory to hold the server twice, so no other can be given its "
    "state, and answers leave only after `abreast serve-alone`. Free some.";
constexpr Duration kLookAtMemoryEvery = 5ms;

replica::Settings settings_with_key(const config::Config& config,
                                    const RealEnvironment& environment) {
  replica::Settings settings = replica_settings(config);
  settings.key_digest = environment.key_digest();
  return settings;
}

// A pause of either machine costs a sound pair its lease, or its trust in the backup, for a moment.
// So an order that is refused for the pair's state, and not for another order, may be repeated.
bool refusal_may_pass(const replica::Node& node, bool is_switchover) {
  const replica::Status status = node.status();
  if (status.is_protected || node.switchover().under_way() || node.deploy().is_under_way())
    return false;
  if (!is_switchover) return status.role == "primary";
  const bool is_in_pair = status.role == "primary" || status.role == "backup";
  using enum replica::Obstacle;
  return is_in_pair && status.record && status.record->backup &&
         (status.obstacle == kNone || status.obstacle == kBackupUntested ||
          status.obstacle == kDiskCatchingUp || status.obstacle == kBackupWithoutArbiter);
}

}  // namespace

Loop::Loop(const config::Config& config)
    : config_(config),
      environment_(config),
      node_(environment_, settings_with_key(config, environment_), Clock::now()),
      record_(wire::kMaxRecordBytes),
      questions_(environment_.doorbell()),
      admin_(replica_socket(config), [this](auto command) { return questions_.ask(command); }) {
  // A fleet's agent serves HTTP for the machine.
  if (!config.in_fleet())
    web_ = admin::serve_web(config.http, [this](auto command) { return questions_.ask(command); });
  if (config.in_fleet()) node_.join_only_in(0);
  if (!config.fleet.copy_socket.empty()) node_.only_keep_copy();
  if (!config.debug.capture.empty()) capture_.emplace(config.debug.capture);
}

void Loop::run() {
  Link& link = environment_.link();
  const StopSignal stop;
  GuestSignalLog guest_signals;
  LimitLog guest_limits;
  launch::PollingGovernor guest_polling;
  HoldUpLog hold_ups(config_.timing.peer_timeout / 2);
  WorkMeter work;
  Time spin_until{};
  for (Time next{};;) {
    const bool has_more = link.has_more() || environment_.seat_lines().has_more();
    look(Clock::now() < spin_until || has_more ? Time{} : next);
    Time now = Clock::now();
    hold_ups.look(now, next);
    node_.set_time(now, work.in_last_round(now));

    // In this order, no ack tells of a joiner's install without its guest's verdict on the files.
    bool traffic = read_guest(now);
    if (link.deliver_messages(Channel::kControl, ready(kControl), node_))
      link.mounts().note_partner_heard(now);
    traffic |= link.deliver_messages(Channel::kStream, ready(kStream), node_);
    environment_.deliver_seat_messages(ready(kSeats), node_);
    read_mailboxes();
    if (stop.received()) node_.leave();
    if (now >= memory_look_at_) {
      look_at_memory(now);
      environment_.note_pairing(node_);
    }
    if (environment_.stop_watch().must_end(now))
      return environment_.stop_watch().leave_last_word(node_);
    if (leaving_ || node_.may_end()) return;
    traffic |= intake_.read(now);
    traffic |= link.mounts().read(ready(kMounts), now,
                                  [&](const auto& packet) { node_.on_mount_packet(packet); });
    next = std::min(node_.advance(), environment_.stop_watch().advance(now));
    next = std::min(next, environment_.restart_watch().advance(now));
    note_turn(now);

    environment_.port().flush();
    link.flush(node_);
    next = std::min(next, environment_.flush_seat_messages(now));
    link.mounts().flush(node_.record(), now,
                        {environment_.guest().runtime().heeds_conditions_of_writes});
    if (capture_) capture_->flush_if_due(now);
    guest_signals.look(environment_.guest(), now);
    guest_limits.look(environment_.guest(), now);
    guest_polling.look(environment_.guest(), now);
    if (!traffic) continue;
    spin_until = now + config_.machine.spin;
    busy_ += Clock::now() - now;
  }
}

// The backup's machine may be the one with room, so a primary never drops it for this. Until
// it is dropped, the backup is the one that must outlive a burst, and from then on the primary.
void Loop::look_at_memory(Time now) {
  memory_look_at_ = now + kLookAtMemoryEvery;
  const replica::Record* record = node_.record();
  const std::string& name = config_.machine.name;
  const bool is_primary = record != nullptr && record->primary.name == name;
  const bool is_backup = record != nullptr && record->backup && record->backup->name == name;
  MemoryWatch& memory = environment_.memory();
  const uint64_t image_bytes = environment_.guest().resident_bytes();
  if (disk::PointTaker* points = environment_.points())
    points->set_most_stored_bytes(most_stored_bytes(image_bytes));
  memory.note_image(image_bytes, is_primary || is_backup, now);
  const std::optional<uint64_t> allowance =
      environment_.uses_shadow() ? std::optional(memory.image_allowance_bytes()) : std::nullopt;
  environment_.guest().allow_image(allowance);
  const bool awaited = std::exchange(guest_awaits_memory_, allowance && image_bytes > *allowance);
  if (guest_awaits_memory_ && !awaited) spdlog::warn(kGuestAwaitsMemory);
  if (config_.service.mode == replica::Mode::kSolo && environment_.uses_shadow() &&
      !node_.deploy().is_under_way()) {  // It was only a restart's way back.
    environment_.give_up_shadow();
    environment_.hang_up();
  }
  const bool lacks_room = is_primary && !environment_.uses_shadow() &&
                          !memory.has_room_for_shadow() &&
                          (config_.storage.is_on() || config_.service.mode != replica::Mode::kSolo);
  if (!std::exchange(lacks_room_for_shadow_, lacks_room) && lacks_room)
    spdlog::warn(kNoRoomForShadow);
  node_.set_room_for_shadow(!lacks_room);
  if (record == nullptr || !memory.is_outgrown()) return;
  if (!is_primary && !std::exchange(leaves_for_memory_, true)) {
    spdlog::warn("This machine can no longer hold the guest twice: give it more memory.");
    node_.leave();
  }
  // A keeper's commits are made from the primary's shadow, and its tail leads on from the backup's.
  // So only a primary that needs no keeper can do without. A new primary may still be installing
  // from its own.
  if (record->serves_alone && !config_.storage.is_on() && environment_.uses_shadow() &&
      !node_.deploy().is_under_way() && node_.status().role == "primary") {
    spdlog::warn("This machine can no longer hold the guest twice, so it gives up its shadow.");
    if (environment_.link().carries_image()) environment_.link().fail("it has too little memory");
    environment_.give_up_shadow();
    node_.set_room_for_shadow(false);
  }
}

void Loop::note_turn(Time now) {
  const replica::Record* record = node_.record();
  environment_.note_record(record);
  lineage_.store(record != nullptr ? record->lineage : 0, std::memory_order_relaxed);
  epoch_.store(record != nullptr ? record->epoch : 0, std::memory_order_relaxed);
  turned_at_.store(now, std::memory_order_release);
}

bool Loop::is_stuck() const { return Clock::now() > turned_at_.load() + kLoopIsStuckAfter; }

// An arbiter that has been wiped or rolled back leaves out the very replica that has the state.
bool Loop::is_left_out() const {
  if (lineage_ == 0) return true;
  const ConfigWithCredentials present(config_, environment_.upkeep().credentials());
  const std::optional<replica::Record> record = read_record(present.get(), kTryEachMember).record;
  const std::string& name = config_.machine.name;
  return record && record->lineage == lineage_ && record->epoch > epoch_ &&
         record->primary.name != name && (!record->backup || record->backup->name != name);
}

void Loop::look(Time deadline) {
  launch::GuestProcess& guest = environment_.guest();
  bool sleeps = deadline != Time{};
  watched_[kDoorbell] = {environment_.doorbell().fd(), POLLIN};
  watched_[kGuestWake] = {sleeps ? guest.wake_fd() : -1, POLLIN};
  watched_[kGuestExit] = {heeds_guests_exit() ? guest.exit_fd() : -1, POLLIN};
  bool resting = sleeps && Clock::now() < intake_.resting_until();
  if (resting) deadline = std::min(deadline, intake_.resting_until());
  watched_[kPort] = {sleeps && !resting && node_.reads_frames() ? environment_.port().fd() : -1,
                     POLLIN};
  watched_[kControl] = environment_.link().watch(Channel::kControl);
  watched_[kStream] = environment_.link().watch(Channel::kStream);
  watched_[kSeats] = {environment_.seat_lines().fd(), POLLIN};
  watched_[kMounts] = {environment_.link().mounts().fd(), POLLIN};

  if (sleeps) guest.set_host_asleep(true);
  poll_until(watched_, sleeps && guest.output().empty() ? deadline : Time{});
  if (sleeps) guest.set_host_asleep(false);
  if (ready(kDoorbell)) environment_.doorbell().clear();
  if ((watched_[kPort].revents & POLLERR) != 0) environment_.port().clear_error();
}

// A spare that keeps commits outlives guests that can't start, and starts another as soon as it is
// told. Until then it has a guest that is slow to start, and its seat works as ever.
bool Loop::heeds_guests_exit() const {
  return exits_in_a_row_ < kQuickStarts || Clock::now() > last_exit_at_ + kPauseBetweenFailedStarts;
}

std::optional<launch::GuestProcess::Exit> Loop::guest_exit(Time now) {
  if (!heeds_guests_exit()) return std::nullopt;
  if (ready(kGuestExit)) return environment_.guest().exit();
  if (!node_.guest_is_busy()) guest_seen_at_ = now;
  if (now < guest_seen_at_ + kLookAtQuietGuestAfter) return std::nullopt;
  guest_seen_at_ = now;
  return environment_.guest().early_exit();
}

bool Loop::read_guest(Time now) {
  // Whatever a dead guest left in its ring is dropped with it.
  if (const auto exit = guest_exit(now)) {
    const std::optional<std::string> why = environment_.guest().unprotectable();
    // Only the service's first start has no state to lose.
    const bool is_first_start = (node_.record() == nullptr || node_.record()->epoch <= 1) &&
                                environment_.guest_release().id == 0;
    if (why && is_first_start && !environment_.guests().is_frozen())
      throw Error("The server cannot be protected: " + *why + ".");
    ++exits_in_a_row_;
    last_exit_at_ = now;
    node_.on_guest_lost(
        why ? "cannot be protected: " + *why : exit->reason,
        why || exit->is_sigkill ? replica::Death::kUnexplained : replica::Death::kCrash);
  }
  if (auto why = environment_.guest().unlike_twin()) node_.on_guest_unlike_twin(*why);
  if (environment_.guest().take_wish_for_checkpoint()) node_.request_checkpoint();
  size_t count = 0;
  const Time until = now + replica::tuning::kLongestReading;
  for (; (count + 1) % kRecordsForEachLook != 0 || Clock::now() < until; ++count) {
    auto record = environment_.guest().output().read(record_);
    if (!record) break;
    if (capture_ && record->size() > sizeof(wire::OutPacket) &&
        record->front() == static_cast<uint8_t>(wire::RecordKind::kOutPacket)) {
      capture_->write(record->subspan(sizeof(wire::OutPacket)));
    }
    environment_.origin().note_started();
    node_.on_guest_record(*record);
  }
  if (auto question = environment_.guest().take_question()) node_.on_guest_question(*question);
  if (auto answer = environment_.guest().take_answer()) node_.on_guest_answer(*answer);
  if (environment_.guest().output().broken()) node_.on_guest_lost("broke its ring");
  if (count == 0) return false;
  guest_seen_at_ = now;
  exits_in_a_row_ = 0;
  return true;
}

void Loop::read_mailboxes() {
  environment_.link().deliver_events(node_);
  for (io::TlsStream& asker : environment_.link().take_file_askers()) {
    environment_.courier().answer(
        std::move(asker),
        {{.fingerprint = environment_.guest_fingerprint(), .mode = config_.service.mode}});
  }
  while (auto reply = environment_.take_arbiters_reply(node_)) {
    if (environment_.restart_watch().on_reply(reply->first, reply->second, node_)) continue;
    node_.on_arbiter_reply(from_etcd(reply->first, std::move(reply->second)));
  }
  questions_.answer_all([this](const std::string& command) { return answer(command); });
}

Answer Loop::answer(const std::string& command) {
  auto later = [](auto to_json, auto facts) -> Answer { return std::bind_front(to_json, facts); };
  auto refuse = [&](const std::string& sentence, bool is_switchover) -> Answer {
    return [sentence, may_pass = refusal_may_pass(node_, is_switchover)] {
      return json_text(nlohmann::json{{"error", sentence}, {"may_pass", may_pass}});
    };
  };
  if (command == "restore-record" || command == "revive") {
    return later(admin::restoring_json, node_.restore_record(command == "revive"));
  }
  const bool switches = command == "switchover" || command == "confirmed-switchover";
  if (auto refusal = switches ? node_.request_switchover(command != "switchover") : std::nullopt) {
    return refuse(*refusal, /*is_switchover=*/true);
  }
  if (switches || command == "last-switchover") {
    return later(admin::switchover_json, node_.switchover());
  }
  if (auto signal = admin::SignalOrder::from_command(command)) return give_signal(*signal);
  std::optional<replica::DeployOrder> deploy = admin::deploy_order_in(command);
  if (deploy && deploy->is_restart && deploy->release.command.empty())
    deploy->release = environment_.guests().whole_release();
  if (auto refusal = deploy ? node_.request_deploy(*deploy) : std::nullopt)
    return refuse(*refusal, /*is_switchover=*/false);
  if (deploy || command == "last-deploy") return later(admin::deploy_json, node_.deploy());
  if (command == "history") return later(admin::history_json, node_.history());
  if (command == "miscompares") return later(admin::miscompares_json, node_.miscompares());
  if (auto order = config_.in_fleet() ? decode_order(command) : std::nullopt) {
    // Decided here, between events, so that a replica with any state never leaves.
    const std::string role = node_.status().role;
    // A fleet's seat ends with its process, and without a primary nobody could give it another.
    const replica::Seats& seats = node_.seats();
    const bool is_needed = !node_.is_dispensable() ||
                           (seats.own_word().stance.is_seated != 0 && seats.primary_is_lost());
    leaving_ = order->leave && role == "spare" && !is_needed;
    if (order->leave && role == "standby") node_.leave();  // once two others are whole
    environment_.broker().listen();
    environment_.begin_keeping_records();
    node_.join_only_in(order->join_epoch);
    return [status = describe(false), is_needed] {
      auto told = nlohmann::ordered_json::parse(status());
      told["is_needed"] = is_needed;
      return json_text(told);
    };
  }
  if (auto change = admin::LimitChange::from_command(command)) {
    set_limit(*change);
  } else if (command == "serve-alone") {
    if (const std::optional<std::string> refusal = node_.serve_alone()) throw Error(*refusal);
  } else if (command == "checkpoint" || command == "overwrite-backup") {
    using enum replica::Overwrite;
    if (!node_.request_checkpoint(command == "checkpoint" ? kIfTwinsDiffer : kAlways))
      throw Error("Only a primary with a backup can make a checkpoint.");
  } else if (command != "status" && command != "measures") {
    throw Error("There is no such command.");
  }
  return describe(command == "measures");
}

void Loop::set_limit(const admin::LimitChange& change) {
  if (!node_.give(change.checked_against(environment_.guest().gauges()))) {
    throw Error("Only a primary that serves can change a limit. `abreast status` names it.");
  }
  spdlog::info("An operator sets {} to {}.", row_of(change.limit).setting, change.value);
}

Answer Loop::give_signal(const admin::SignalOrder& signal) {
  if (!signal.only_asks && std::exchange(last_signal_, signal.key()) != signal.key())
    environment_.take_point(disk::Occasion::kSignal);
  if (!signal.only_asks && !node_.give(signal.order()))
    throw Error("This machine does not serve just now.");
  const auto& guest = environment_.guest();
  const char* outcome = guest.has_had_signal(signal.key())            ? "given"
                        : guest.unhandled_signal_id() == signal.key() ? "unhandled"
                                                                      : "waiting";
  if (!signal.only_asks && guest.has_had_signal(signal.key()))
    spdlog::info("An operator has given the server {}, with id {}.", signal.name(), signal.id);
  return [outcome] { return fmt::format(R"({{"outcome": "{}"}})", outcome); };
}

// Null unless the server's runtime is too old for this machine, or for a service without storage.
const char* Loop::flaw_of_runtime(const replica::Status& status) {
  const launch::Runtime& runtime = environment_.guest().runtime();
  if (!dirty::can_track(runtime, config_.checkpoint.tracking))
    return words_for(replica::Obstacle::kOldRuntime).sentence;
  if (runtime.outlasts_server || !status.record || !status.record->disks.empty()) return nullptr;
  return "The server still has the runtime of 0.2.0 or earlier, and no storage, so its crash would "
         "lose its files. Run `abreast deploy`, or in a fleet `abreast restart --service NAME`.";
}

Answer Loop::describe(bool with_histograms) {
  replica::Status status = node_.status();
  if (const char* flaw = status.is_protected ? flaw_of_runtime(status) : nullptr) {
    status.is_protected = false;
    status.obstacle = replica::Obstacle::kOldRuntime;
    status.note = flaw;
  }
  if (guest_awaits_memory_) status.note = kGuestAwaitsMemory;
  if (lacks_room_for_shadow_) status.note = kNoRoomForShadow;
  if (status.serving && status.note.empty() && environment_.guest().is_outrun()) {
    status.note = fmt::format("Clients are being kept waiting: {}.",
                              replica::describe(replica::Cause::kLoad));
  }
  status.malformed_packets += intake_.tagged_frames();
  const dirty::Verdicts& verdicts = environment_.link().verdicts();
  checkpoint::ResyncProgress resync = environment_.link().resync_progress();
  io::PacketPort::Counters frames = environment_.port().counters();
  admin::MachineStatus machine{
      .name = config_.machine.name,
      .service = config_.service.name,
      .guest_pid = environment_.guest().pid(),
      .kept_files = environment_.origin().name(),
      .release = environment_.guest_release(),
      .remarks = environment_.guest().remarks(),
      .neglect = environment_.guest().neglect(),
      .probe_failure = probe_.failure(),
      .advice = environment_.advice(node_),
      .gauges = environment_.guest().gauges(),
      .keeping = environment_.keeper_status(),
      .keeping_limit_bytes = environment_.keeping_limit_bytes(),
      .batched_protects = environment_.link().guest_batched_protects(),
      .resync_done_bytes = resync.done_bytes,
      .resync_total_bytes = resync.total_bytes,
      .image_bytes = environment_.guest().resident_bytes(),
      .fed_bytes = environment_.link().fed_bytes(),
      .images_equal = verdicts.equal,
      .images_different = verdicts.different,
      .scrubbed_pages = environment_.scrub_counts().scrubbed_pages,
      .missed_pages = environment_.scrub_counts().missed_pages,
      .stray_searches = environment_.stray_report().searches,
      .stray_watch = environment_.stray_report().watch,
      .patched_writes = environment_.patched_writes(),
      .write_faults = environment_.guest_faults(),
      .frames_not_received = frames.receive_drops,
      .frames_not_sent = frames.overflowed + frames.failed,
      .loop_busy = busy_,
      .guest_busy = node_.guest_busy_time(),
      .sending_busy = frames.sending,
      .log_lines_dropped = io::log_lines_dropped(),
      .guest_log_lines_dropped = environment_.guest().log_lines_dropped(),
      .capture_packets_dropped = capture_ ? capture_->packets_dropped() : 0};
  std::ranges::copy(advice_on_settings(config_, machine.release, status.record),
                    std::back_inserter(machine.advice));
  machine.risks = risks_of_machine(config_, machine.remarks);
  if (const std::string trouble = environment_.kept_status().trouble;
      !status.keeper.empty() && !trouble.empty())
    machine.advice.push_back(fmt::format("{} can keep nothing: {}", status.keeper, trouble));
  std::vector<config::Path> volumes = config_.guest.volumes;
  if (machine.release.has_paths)
    volumes.assign(machine.release.volumes.begin(), machine.release.volumes.end());
  return [status = std::move(status), machine = std::move(machine), with_histograms,
          notes = cover_notes(config_), volumes = std::move(volumes), storage = config_.storage,
          on_files = environment_.origin().adviser(),
          points_bytes = environment_.points() ? environment_.points()->own_bytes() : 0,
          updates = environment_.origin().updates()]() mutable {
    std::ranges::copy(on_files(), std::back_inserter(machine.advice));
    std::ranges::copy(advice_on_mounts(volumes, notes), std::back_inserter(machine.advice));
    machine.outdated_files = updates->replaced().size();
    machine.machine_memory = config::machine_memory();
    if (storage.is_on()) machine.last_archive_unix_ms = last_archive_unix_ms();
    machine.disk =
        disk_room(storage, status.storage.stored_bytes, points_bytes, machine.image_bytes);
    return (with_histograms ? admin::measures_json : admin::status_json)(status, machine);
  };
}

}  // namespace abreast::daemon
