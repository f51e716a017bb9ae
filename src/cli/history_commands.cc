// The two commands that list what has happened.
#include <fmt/chrono.h>

#include "cli/command.h"
#include "protocol/fleet/columns.h"

namespace abreast::cli {
namespace {

using Json = nlohmann::json;

std::string time_of(const Json& entry) {
  auto unix_ms = entry["unix_ms"].get<int64_t>();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(std::time_t{unix_ms / 1000}),
                     unix_ms % 1000);
}

void print_table(Json entries, const std::vector<std::string>& fields) {
  for (Json& entry : entries) entry["time"] = time_of(entry);
  std::string table = fleet::columns(entries, fields);
  table.pop_back();
  fmt::print("{}", table);
}

// `name` is also the admin socket's command, and `list` is where its answer has the entries.
void add_listing(CLI::App& app, const char* name, const char* help, const char* list,
                 const std::vector<std::string>& fields) {
  auto as_json = std::make_shared<bool>();
  add_command(app, name, help, [=](const Target& target) {
    Json answer = ask(target.load_any(), name);
    *as_json ? fmt::print("{}\n", answer.dump()) : print_table(answer[list], fields);
  })->add_flag("--json", *as_json, "Prints one JSON object");
}

}  // namespace

void add_history_command(CLI::App& app) {
  add_listing(app, "history", "Lists the pair's latest epochs, and why each began", "events",
              {"time", "epoch", "kind", "primary", "backup", "reason"});
}

void add_miscompares_command(CLI::App& app) {
  add_listing(app, "miscompares", "Lists where this machine, as primary, found the twins to differ",
              "miscompares", {"time", "epoch", "peer", "port", "position", "cause"});
}

}  // namespace abreast::cli
