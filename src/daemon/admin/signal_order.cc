#include "daemon/admin/signal_order.h"

#include <fmt/core.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "base/error.h"
#include "guest/operators_signals.h"

namespace abreast::admin {

constexpr std::string_view kGive = "signal";
constexpr std::string_view kAsk = "had-signal";

SignalOrder SignalOrder::parse(std::string_view name, uint64_t id) {
  if (id == 0) throw Error("A signal's id can't be 0.");
  if (name.starts_with("SIG")) name.remove_prefix(3);
  for (int signal : guest::kOperatorsSignals) {
    if (name == sigabbrev_np(signal)) return {static_cast<uint8_t>(signal), id};
  }
  throw Error(
      "The signal must be HUP, USR1, USR2, WINCH or QUIT. To end the server, use `abreast restart` "
      "or `abreast stop`.");
}

std::optional<SignalOrder> SignalOrder::from_command(const std::string& command) {
  std::string verb;
  std::string name;
  uint64_t id = 0;
  std::istringstream(command) >> verb >> name >> id;
  if (verb != kGive && verb != kAsk) return std::nullopt;
  SignalOrder order = parse(name, id);
  order.only_asks = verb == kAsk;
  return order;
}

// SIGHUP's is its id. None is 0, which would make it a rehearsal.
uint64_t SignalOrder::key() const {
  constexpr uint64_t kFarApart = 0x9e3779b97f4a7c15;
  const uint64_t mask = (signal - SIGHUP) * kFarApart;
  return id == mask ? id : id ^ mask;
}

std::string SignalOrder::name() const { return fmt::format("SIG{}", sigabbrev_np(signal)); }

std::string SignalOrder::command() const {
  return fmt::format("{} {} {}", only_asks ? kAsk : kGive, name(), id);
}

}  // namespace abreast::admin
