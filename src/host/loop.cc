#include "host/loop.h"

#include "admin/history_json.h"
#include "admin/status_json.h"
#include "base/poll.h"
#include "host/arbiter.h"
#include "host/replica_process.h"
#include "host/settings.h"
#include "host/stop_signal.h"

namespace abreast::host {
namespace {

using replica::Channel;

// So that no one source can keep the loop from the others.
constexpr size_t kMaxRecordsAtOnce = 1024;
constexpr size_t kMaxQuestions = 16;
constexpr Duration kAnsweringTakes = 100ms;
constexpr const char* kTooBusy = "The replica is too busy to answer.";

}  // namespace

Loop::Loop(const config::Config& config)
    : config_(config),
      machine_(config),
      node_(machine_, replica_settings(config), Clock::now()),
      record_(wire::kMaxRecordBytes),
      questions_(kMaxQuestions, &machine_.doorbell()),
      admin_(replica_socket(config), [this](auto command) { return ask_loop(command); }) {
  // A fleet's steward serves HTTP for the machine.
  if (!config.in_fleet())
    web_ = admin::serve_web(config.http, [this](auto command) { return ask_loop(command); });
  if (config.in_fleet()) node_.join_only_in(0);
  if (!config.debug.capture.empty()) capture_.emplace(config.debug.capture);
}

void Loop::run() {
  Link& link = machine_.link();
  const StopSignal stop;
  Time spin_until{};
  for (Time next{};;) {
    look(Clock::now() < spin_until || link.has_more() ? Time{} : next);
    Time now = Clock::now();
    node_.set_time(now);

    bool traffic = read_guest();
    link.deliver_messages(Channel::kControl, ready(kControl), node_);
    traffic |= link.deliver_messages(Channel::kStream, ready(kStream), node_);
    read_mailboxes();
    if (stop.received()) node_.leave();
    if (leaving_ || node_.may_end()) return;
    traffic |= intake_.read(now, wall_clock());
    next = node_.advance();

    machine_.port().flush();
    link.flush(node_);
    if (capture_) capture_->flush_if_due(now);
    if (traffic) spin_until = now + config_.machine.spin;
  }
}

void Loop::look(Time deadline) {
  launch::GuestProcess& guest = machine_.guest();
  bool sleeps = deadline != Time{};
  watched_[kDoorbell] = {machine_.doorbell().fd(), POLLIN};
  watched_[kGuestWake] = {sleeps ? guest.wake_fd() : -1, POLLIN};
  watched_[kGuestExit] = {guest.exit_fd(), POLLIN};
  bool resting = sleeps && Clock::now() < intake_.resting_until();
  if (resting) deadline = std::min(deadline, intake_.resting_until());
  watched_[kPort] = {sleeps && !resting && node_.wants_frames() ? machine_.port().fd() : -1,
                     POLLIN};
  watched_[kControl] = machine_.link().watch(Channel::kControl);
  watched_[kStream] = machine_.link().watch(Channel::kStream);

  if (sleeps) guest.set_host_asleep(true);
  poll_until(watched_, sleeps && guest.output().empty() ? deadline : Time{});
  if (sleeps) guest.set_host_asleep(false);
  if (ready(kDoorbell)) machine_.doorbell().clear();
  if ((watched_[kPort].revents & POLLERR) != 0) machine_.port().clear_error();
}

bool Loop::read_guest() {
  // Whatever a dead guest left in its ring is dropped with it.
  if (auto how = ready(kGuestExit) ? machine_.guest().exit_reason() : std::nullopt) {
    if (auto why = machine_.guest().unprotectable()) {
      throw Error("The server cannot be protected: " + *why + ".");
    }
    node_.on_guest_lost(*how);
  }
  if (auto why = machine_.guest().unlike_twin()) node_.on_guest_unlike_twin(*why);
  size_t count = 0;
  for (; count < kMaxRecordsAtOnce; ++count) {
    auto record = machine_.guest().output().read(record_);
    if (!record) break;
    if (capture_ && record->size() > sizeof(wire::OutPacket) &&
        record->front() == static_cast<uint8_t>(wire::RecordKind::kOutPacket)) {
      capture_->write(record->subspan(sizeof(wire::OutPacket)));
    }
    node_.on_guest_record(*record);
  }
  if (machine_.guest().output().broken()) node_.on_guest_lost("broke its ring");
  return count > 0;
}

void Loop::read_mailboxes() {
  machine_.link().deliver_events(node_);
  while (auto reply = machine_.etcd().poll()) {
    node_.on_arbiter_reply(from_etcd(reply->first, std::move(reply->second)));
  }
  while (auto question = questions_.take()) {
    // An operator who has been told that a command failed must not find it done after all.
    if (Clock::now() < question->expires_at) {
      question->answer.set_value(answer(question->command));
    } else {
      question->answer.set_exception(std::make_exception_ptr(Error(kTooBusy)));
    }
  }
}

// On the admin and web threads.
std::string Loop::ask_loop(std::string_view command) {
  Question question{std::string(command), Clock::now() + kCommandExpiresAfter};
  std::future<std::string> future = question.answer.get_future();
  if (!questions_.post(std::move(question)) ||
      future.wait_for(kCommandExpiresAfter + kAnsweringTakes) != std::future_status::ready) {
    throw Error(kTooBusy);
  }
  return future.get();
}

std::string Loop::answer(const std::string& command) {
  if (command == "restore-record") return admin::restoring_json(node_.restore_record());
  if (auto refusal = command == "switchover" ? node_.request_switchover() : std::nullopt) {
    return admin::error_json(*refusal);
  }
  if (command == "switchover" || command == "last-switchover") {
    return admin::switchover_json(node_.switchover());
  }
  if (command == "history") return admin::history_json(node_.history());
  if (command == "miscompares") return admin::miscompares_json(node_.miscompares());
  if (auto order = config_.in_fleet() ? decode_order(command) : std::nullopt) {
    // Decided here, between events, so that a replica with any state never leaves.
    leaving_ = order->leave && node_.status().role == "spare";
    node_.join_only_in(order->join_epoch);
  } else if (command != "status" && command != "measures" && command != "checkpoint") {
    return admin::error_json("There is no such command.");
  }
  if (command == "checkpoint" && !node_.request_checkpoint()) {
    return admin::error_json("Only a primary with a backup can make a checkpoint.");
  }
  replica::Status status = node_.status();
  status.malformed_packets += intake_.tagged_frames();
  const mirror::Verdicts& verdicts = machine_.link().verdicts();
  mirror::Fill fill = machine_.link().fill();
  net::PacketPort::Counters frames = machine_.port().counters();
  auto to_json = command == "measures" ? admin::measures_json : admin::status_json;
  return to_json(status, {.name = config_.machine.name,
                          .service = config_.service.name,
                          .guest_pid = machine_.guest().pid(),
                          .remarks = machine_.guest().remarks(),
                          .sweeps = machine_.link().guest_sweeps(),
                          .fill_done_bytes = fill.done_bytes,
                          .fill_total_bytes = fill.total_bytes,
                          .images_equal = verdicts.equal,
                          .images_different = verdicts.different,
                          .frames_not_received = frames.receive_drops,
                          .frames_not_sent = frames.overflowed + frames.failed});
}

}  // namespace abreast::host
