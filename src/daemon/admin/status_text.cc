#include "daemon/admin/status_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace abreast::admin {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kBarWidth = 24;
constexpr uint64_t kMib = 1 << 20;

std::string text(const Json& status, const char* field) {
  const Json& value = status.at(field);
  return value.is_null() ? "" : value.is_string() ? value.get<std::string>() : value.dump();
}

// Empty unless a backup is resyncing, or a spare is taking its first copy.
std::string resync_bar(const Json& status) {
  uint64_t done = status.at("resync_done_bytes");
  uint64_t total = status.at("resync_total_bytes");
  if (total == 0) return "";
  return fmt::format("[{:.<{}}] {}%, {} of {} MiB", std::string(kBarWidth * done / total, '#'),
                     kBarWidth, 100 * done / total, done / kMib, total / kMib);
}

bool holds_state(const Json& status) {
  return status.at("role") == "primary" || status.at("role") == "backup" ||
         status.at("role") == "standby";
}

bool is_in_step(const Json& status) {
  return status.at("protected") || status.value("obstacle", Json()).is_string();
}

// Empty on a spare, which can't know.
std::string protection(const Json& status) {
  if (status.at("protected")) return "protected";
  if (status.at("role") == "primary" && !status.at("serving")) return "NOT SERVING";
  return holds_state(status) || status.at("role") == "joining" ? "NOT PROTECTED" : "";
}

// The same, and whether clients are waiting for the network or the server.
std::string verdict(const Json& status) {
  return protection(status) + (status.value("congested", false) ? ", CONGESTED" : "") +
         (status.value("not_accepting", false) ? ", THE SERVER ACCEPTS NOBODY" : "") +
         (status.value("probe_failing", false) ? ", THE SERVER FAILS ITS PROBE" : "");
}

std::string warmth_of_spare(const Json& status) {
  return status.contains("spare") ? text(status, "spare") : "";
}

// Empty unless this machine keeps another's commits, or has failed to.
std::string keeping_line(const Json& status) {
  const Json keeping = status.value("keeping", Json());
  if (keeping.is_null() || keeping.at("state") == "idle") return "";
  if (keeping.at("state") == "failing")
    return fmt::format("This machine can keep nothing: {}\n", text(keeping, "note"));
  return fmt::format("This machine keeps {}: {} MiB, of at most {}.\n",
                     keeping.at("state") == "whole" ? "the whole state" : "the latest changes",
                     (keeping.at("stored_bytes").get<uint64_t>() + kMib - 1) / kMib,
                     keeping.at("limit_bytes").get<uint64_t>() / kMib);
}

std::string state_of_seat(const Json& status, const Json& seat) {
  if (!seat.at("heard")) return "out of touch";
  if (seat.at("name") == status.at("keeper")) return "keeping";
  if (!seat.at("counts")) return "has no vote";
  return seat.at("runs_guest") && !warmth_of_spare(status).empty() ? warmth_of_spare(status)
                                                                   : "ready";
}

std::string own_state(const Json& status) {
  if (status.at("role") == "keeper") {
    const Json& state = status.at("keeping").at("state");
    return state == "idle" ? "ready" : state == "failing" ? "failing" : "keeping";
  }
  if (status.at("role") == "primary") return status.at("serving") ? "serving" : "paused";
  if (status.at("role") == "backup") return is_in_step(status) ? "in step" : "out of touch";
  if (status.at("role") == "joining") return "resyncing " + resync_bar(status);
  const std::string warmth = warmth_of_spare(status);
  if (warmth.empty()) return "holds no state";
  return warmth == "warm" ? warmth : warmth + " " + resync_bar(status);
}

std::string table(const Json& status) {
  const std::string self = text(status, "machine");
  const std::string primary = text(status, "primary");
  const std::string backup = text(status, "backup");
  const std::string own_role = text(status, "role");
  size_t width = std::max(
      {sizeof "MACHINE", self.size() + sizeof " (this)", primary.size() + 1, backup.size() + 1});
  const Json seats = status.value("seats", Json::array());
  for (const Json& seat : seats) width = std::max(width, text(seat, "name").size() + 1);
  auto row = [&](const std::string& machine, const std::string& role, const std::string& state) {
    return fmt::format("{:<{}} {:<9}{}\n", machine, width, role, state);
  };
  std::string own_row = row(self + " (this)", own_role, own_state(status));
  auto place = [&](const std::string& name, const std::string& role, const char* if_protected) {
    if (name == self && role == own_role) return own_row;
    if (name.empty()) return std::string();
    if (is_in_step(status)) return row(name, role, if_protected);
    if (name == self) return row(name, role, status.at("epoch") == 0 ? "not begun" : "lost");
    return row(name, role, holds_state(status) ? "out of touch" : "by the record");
  };
  std::string rows = row("MACHINE", "ROLE", "STATE") + place(primary, "primary", "serving") +
                     place(backup, "backup", "in step");
  if (own_role == "primary" && backup.empty()) {
    std::string bar = resync_bar(status);
    rows += bar.empty() ? row("-", "backup", "none") : row("-", "joining", "resyncing " + bar);
  }
  bool has_spare = false;
  for (const Json& seat : seats) {
    if (seat.at("name") == primary || seat.at("name") == backup) continue;
    has_spare |= seat.at("runs_guest").get<bool>();
    const char* role = !seat.at("runs_guest")                    ? "keeper"
                       : seat.at("name") == status.at("standby") ? "standby"
                                                                 : "spare";
    rows += row(text(seat, "name"), role, state_of_seat(status, seat));
  }
  if (holds_state(status) && !has_spare && !warmth_of_spare(status).empty())
    rows += row("-", "spare", warmth_of_spare(status));
  return rows.find(own_row) == std::string::npos ? rows + own_row : rows;
}

// Rounded up, so that what is in use never shows as nothing.
std::string amount(const Json& gauge, const char* field) {
  uint64_t ones = gauge.at(field);
  if (gauge.at("unit") != "bytes") return std::to_string(ones);
  return fmt::format("{} MiB", (ones + kMib - 1) / kMib);
}

uint64_t percent_used(const Json& gauge) {
  return 100 * gauge.at("used").get<uint64_t>() / gauge.at("limit").get<uint64_t>();
}

// One line, on the limits that matter to every server. The advice tells of any that is near.
std::string main_limits(const Json& status) {
  const Json limits = status.value("limits", Json::object());
  std::string line;
  for (const char* name : {"memory", "files", "connections"}) {
    if (!limits.contains(name)) return "";
    line += fmt::format("{}{} {} of {}", line.empty() ? "In use: " : ", ", name,
                        amount(limits.at(name), "used"), amount(limits.at(name), "limit"));
  }
  return line + "\n";
}

// Empty until an answer has waited.
std::string waits_line(const Json& status) {
  const Json waits = status.value("waits_ms", Json());
  if (waits.is_null() || waits.at("total").at("p99") == 0) return "";
  auto both = [&](const char* stage) {
    return fmt::format("{:.1f}/{:.1f}", waits.at(stage).at("p50").get<double>(),
                       waits.at(stage).at("p99").get<double>());
  };
  return fmt::format("Answers wait {} ms (p50/p99): server {}, twin {}, checkpoint {}, disks {}\n",
                     both("total"), both("server"), both("twin"), both("checkpoint"),
                     both("disks"));
}

// Empty without storage.
std::string disk_lines(const Json& status) {
  const Json storage = status.value("storage", Json());
  if (storage.is_null() || storage.at("state") == "none") return "";
  std::string state = text(storage, "state");
  std::ranges::replace(state, '_', ' ');
  const std::vector<std::string> counted = storage.at("disks_that_count");
  const std::string note = text(storage, "note");
  return fmt::format("This disk: {}, {} MiB stored. Disks that count: {}\n{}", state,
                     (storage.at("stored_bytes").get<uint64_t>() + kMib - 1) / kMib,
                     counted.empty() ? "none" : fmt::to_string(fmt::join(counted, ", ")),
                     note.empty() ? "" : note + "\n");
}

}  // namespace

std::string limits_table(const Json& status) {
  constexpr const char* kRow = "{:<20}{:>12}{:>14}{:>6}{:>10}  {}\n";
  std::string rows = fmt::format(kRow, "LIMIT", "USED", "OF", "", "REFUSALS", "SETTING");
  for (const auto& [name, gauge] : status.at("limits").items()) {
    rows += fmt::format(kRow, name, amount(gauge, "used"), amount(gauge, "limit"),
                        fmt::format("{}%", percent_used(gauge)), text(gauge, "refusals"),
                        gauge.at("setting").is_null() ? "-" : text(gauge, "setting"));
  }
  return rows;
}

std::string status_line(const Json& status) {
  std::string line = text(status, "role");
  if (std::string word = verdict(status); !word.empty()) line += ", " + word;
  if (std::string bar = resync_bar(status); !bar.empty())
    return line + (status.at("role") == "spare" ? ": warming " : ": resyncing ") + bar;
  if (std::string note = text(status, "note"); !note.empty()) line += ": " + note;
  return line;
}

std::string status_text(const Json& status) {
  std::string service = text(status, "service");
  std::string word = verdict(status);
  std::string lines = status.contains("keeps") ? "A keeper of the fleet"
                      : service.empty()        ? "In the fleet's pool"
                                               : "Service " + service;
  lines += word.empty() ? "\n" : ": " + word + "\n";
  if (std::string reason = text(status, "reason"); !reason.empty()) {
    lines += fmt::format("Epoch {}: {}\n", text(status, "epoch"), reason);
  }
  lines += "\n" + table(status);

  std::string remarks;
  if (status.at("role") == "primary") {
    remarks += fmt::format("{} connections, {} bytes held, {} miscompares, {} checkpoints\n",
                           text(status, "connections_tracked"), text(status, "held_bytes"),
                           text(status, "miscompares_total"), text(status, "checkpoints_total"));
    remarks += waits_line(status);
  }
  if (holds_state(status)) remarks += main_limits(status);
  remarks += disk_lines(status) + keeping_line(status);
  const Json keeps = status.value("keeps", Json::object());
  for (const auto& [name, seat] : keeps.items()) {
    const std::string note = text(seat, "note");
    remarks += fmt::format("For {}: {}\n", name, note.empty() ? own_state(seat) + "." : note);
  }
  if (uint64_t dropped = status.value("log_lines_dropped_total", uint64_t{0}) +
                         status.value("guest_log_lines_dropped_total", uint64_t{0})) {
    remarks += fmt::format("A log was stuck or full, and {} lines were dropped.\n", dropped);
  }
  if (std::string note = text(status, "note"); !note.empty()) remarks += note + "\n";
  for (const Json& refused : status.at("refused_calls")) {
    remarks += fmt::format("The server was refused {}: {} ({} so far)\n", text(refused, "call"),
                           text(refused, "reason"), text(refused, "count"));
  }
  for (const Json& advice : status.at("advice")) remarks += advice.get<std::string>() + "\n";
  for (const Json& risk : status.value("risks", Json::array())) {
    remarks += "At risk: " + risk.get<std::string>() + "\n";
  }
  return remarks.empty() ? lines : lines + "\n" + remarks;
}

}  // namespace abreast::admin
