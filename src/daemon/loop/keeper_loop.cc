#include "daemon/loop/keeper_loop.h"

#include "base/poll.h"
#include "config/machine_memory.h"
#include "daemon/admin/history_json.h"
#include "daemon/admin/status_json.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/link.h"
#include "daemon/loop/settings.h"
#include "daemon/loop/stop_signal.h"
#include "io/log/process_log.h"

namespace abreast::daemon {

KeeperLoop::KeeperLoop(const config::Config& config)
    : config_(config),
      environment_(config),
      node_(environment_, replica_settings(config), Clock::now()),
      admin_(config.machine.admin_socket, [this](auto command) { return ask(command); }),
      web_(admin::serve_web(config.http, [this](auto command) { return ask(command); })) {}

void KeeperLoop::leave() {
  leaves_ = true;
  environment_.doorbell().ring();
}

KeeperEnding KeeperLoop::run() {
  const StopSignal stop;
  std::array<pollfd, 2> watched{
      {{environment_.doorbell().fd(), POLLIN}, {environment_.seat_lines().fd(), POLLIN}}};
  const auto& [doorbell, seats] = watched;
  for (Time next{};;) {
    poll_until(watched, environment_.seat_lines().has_more() ? Time{} : next);
    if (doorbell.revents != 0) environment_.doorbell().clear();
    const Time now = Clock::now();
    node_.set_time(now);
    environment_.deliver_seat_messages(seats.revents != 0, node_);
    read_mailboxes();
    if (stop.received() || leaves_) node_.leave();
    if (node_.may_end() || environment_.stop_watch().must_end(now))
      return environment_.stop_watch().is_stopping() ? KeeperEnding::kStopped : KeeperEnding::kLeft;
    next = std::min(node_.advance(), environment_.stop_watch().advance(now));
    next = std::min(next, environment_.flush_seat_messages(now));
    turned_at_ = now;
  }
}

// Whoever dials for a link or a mount's tunnel is hung up on.
void KeeperLoop::read_mailboxes() {
  while (auto event = environment_.broker().poll()) {
    if (auto* asker = std::get_if<io::AskedForFiles>(&*event))
      environment_.courier().answer(std::move(asker->stream), std::nullopt);
    deliver_testimony(*event, node_);
  }
  while (auto reply = environment_.take_arbiters_reply(node_))
    node_.on_arbiter_reply(from_etcd(reply->first, std::move(reply->second)));
  questions_.answer_all([this](const std::string& command) { return answer(command); });
}

Answer KeeperLoop::answer(const std::string& command) {
  if (command == "history") return std::bind_front(admin::history_json, node_.history());
  if (command != "status" && command != "measures") throw Error(admin::kNotOnKeeper);
  admin::MachineStatus machine{.name = config_.machine.name,
                               .service = config_.service.name,
                               .probe_failure = probe_.failure(),
                               .advice = environment_.advice(node_),
                               .keeping = environment_.keeper_status(),
                               .keeping_limit_bytes = environment_.keeping_limit_bytes(),
                               .log_lines_dropped = io::log_lines_dropped()};
  return [status = node_.status(), machine = std::move(machine),
          to_json = command == "measures" ? admin::measures_json : admin::status_json]() mutable {
    status.storage = {};  // it has no store, but only what it keeps
    machine.machine_memory = config::machine_memory();
    return to_json(status, machine);
  };
}

}  // namespace abreast::daemon
