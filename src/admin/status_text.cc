#include "admin/status_text.h"

#include <fmt/core.h>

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

// Empty unless a backup is being filled.
std::string fill_bar(const Json& status) {
  uint64_t done = status.at("fill_done_bytes");
  uint64_t total = status.at("fill_total_bytes");
  if (total == 0) return "";
  return fmt::format("[{:.<{}}] {}%, {} of {} MiB", std::string(kBarWidth * done / total, '#'),
                     kBarWidth, 100 * done / total, done / kMib, total / kMib);
}

bool holds_state(const Json& status) {
  return status.at("role") == "primary" || status.at("role") == "backup";
}

// Empty on a spare, which can't know.
std::string protection(const Json& status) {
  if (status.at("protected")) return "protected";
  if (status.at("role") == "primary" && !status.at("serving")) return "NOT SERVING";
  return holds_state(status) || status.at("role") == "joining" ? "NOT PROTECTED" : "";
}

std::string own_state(const Json& status) {
  if (status.at("role") == "primary") return status.at("serving") ? "serving" : "paused";
  if (status.at("role") == "backup") return status.at("protected") ? "in step" : "out of touch";
  return status.at("role") == "joining" ? "being filled " + fill_bar(status) : "holds no state";
}

std::string table(const Json& status) {
  const std::string self = text(status, "machine");
  const std::string primary = text(status, "primary");
  const std::string backup = text(status, "backup");
  const std::string own_role = text(status, "role");
  size_t width = std::max(
      {sizeof "MACHINE", self.size() + sizeof " (this)", primary.size() + 1, backup.size() + 1});
  auto row = [&](const std::string& machine, const std::string& role, const std::string& state) {
    return fmt::format("{:<{}} {:<9}{}\n", machine, width, role, state);
  };
  std::string own_row = row(self + " (this)", own_role, own_state(status));
  auto place = [&](const std::string& name, const std::string& role, const char* if_protected) {
    if (name == self && role == own_role) return own_row;
    if (name.empty()) return std::string();
    if (status.at("protected")) return row(name, role, if_protected);
    if (name == self) return row(name, role, status.at("epoch") == 0 ? "not begun" : "lost");
    return row(name, role, holds_state(status) ? "out of touch" : "by the record");
  };
  std::string rows = row("MACHINE", "ROLE", "STATE") + place(primary, "primary", "serving") +
                     place(backup, "backup", "in step");
  if (own_role == "primary" && backup.empty()) {
    std::string bar = fill_bar(status);
    rows += bar.empty() ? row("-", "backup", "none") : row("-", "joining", "being filled " + bar);
  }
  return rows.find(own_row) == std::string::npos ? rows + own_row : rows;
}

}  // namespace

std::string status_line(const Json& status) {
  std::string line = text(status, "role");
  if (std::string word = protection(status); !word.empty()) line += ", " + word;
  if (std::string bar = fill_bar(status); !bar.empty()) return line + ": filling " + bar;
  if (std::string note = text(status, "note"); !note.empty()) line += ": " + note;
  return line;
}

std::string status_text(const Json& status) {
  std::string service = text(status, "service");
  std::string word = protection(status);
  std::string lines = service.empty() ? "In the fleet's pool" : "Service " + service;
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
  }
  if (std::string note = text(status, "note"); !note.empty()) remarks += note + "\n";
  for (const Json& refused : status.at("refused_calls")) {
    remarks += fmt::format("The server was refused {}: {}\n", text(refused, "call"),
                           text(refused, "reason"));
  }
  for (const Json& advice : status.at("advice")) remarks += advice.get<std::string>() + "\n";
  return remarks.empty() ? lines : lines + "\n" + remarks;
}

}  // namespace abreast::admin
