#include <fmt/core.h>

#include "cli/orders.h"
#include "daemon/admin/limit_change.h"
#include "daemon/admin/status_text.h"

namespace abreast::cli {
namespace {

using admin::LimitChange;
using Json = nlohmann::json;

struct Options {
  std::vector<std::string> assignments;
  bool reload = false;
  bool as_json = false;
};

// An upgrade restarts nothing, so the replica may be of a release that tells only `limit`.
uint64_t given(const Json& gauge) { return gauge.value("given", gauge.at("limit")); }

// As the operator last gave it, in its setting's unit.
uint64_t value_now(const Json& status, guest::Limit limit) {
  const guest::LimitRow& row = row_of(limit);
  if (!status.at("limits").contains(row.name)) throw Error("This machine runs no guest.");
  return given(status.at("limits").at(row.name)) / row.unit;
}

void make(const config::Config& config, const std::vector<LimitChange>& changes) {
  for (const LimitChange& change : changes) ask(config, change.command());
  wait_on_primary(config, "The guest has not taken the new limit yet: see the status.",
                  [&](const Json& status) {
                    return std::ranges::all_of(changes, [&](const LimitChange& change) {
                      return value_now(status, change.limit) == change.value;
                    });
                  });
}

void run(Target target, const Options& options) {
  config::Config config = target.load();
  Json status = ask(config, "status");
  if (config.in_fleet() && status.at("service").is_string()) {
    target.service = status.at("service");
    try {
      config = target.load();
    } catch (const Error&) {
      if (options.reload) throw;  // A limit can be seen and set without the service's file.
    }
  }
  std::map<guest::Limit, uint64_t> wanted;
  for (guest::Limit limit : guest::kEveryLimit) {
    if (options.reload && !row_of(limit).setting.empty() &&
        config.limits[limit] > value_now(status, limit)) {
      wanted[limit] = config.limits[limit];
    }
  }
  for (const std::string& assignment : options.assignments) {
    LimitChange change = LimitChange::parse(assignment);
    wanted[change.limit] = change.value;
  }
  if (!wanted.empty()) {
    std::vector<LimitChange> changes;
    changes.reserve(wanted.size());
    for (auto [limit, value] : wanted) changes.push_back({limit, value});
    give_for_good(config, "The backup may not have the new limit yet: give the command again.",
                  [&] { make(config, changes); });
    status = ask(config, "status");
  }
  if (options.as_json) return fmt::print("{}\n", status.at("limits").dump());
  fmt::print("{}", admin::limits_table(status));
  for (guest::Limit limit : guest::kEveryLimit) {
    const guest::LimitRow& row = row_of(limit);
    if (row.setting.empty() || !status.at("limits").contains(row.name)) continue;
    if (const Json& gauge = status.at("limits").at(row.name); gauge.at("limit") < given(gauge)) {
      fmt::print(
          "The server has set its own limit on {}, below {}. Only the server can raise it.\n",
          row.name, row.setting);
    }
    uint64_t in_file = config.limits[limit];
    if (value_now(status, limit) > in_file) {
      fmt::print("This machine's file has {} = {}, and so would a service that starts empty.\n",
                 row.setting, in_file);
    } else if (value_now(status, limit) < in_file) {
      fmt::print("This machine's file has {} = {}. Use --reload on the primary to apply that.\n",
                 row.setting, in_file);
    }
  }
}

}  // namespace

void add_limits_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      add_command(app, "limits", "Shows how near the server is to each limit, or changes one",
                  [=](const Target& target) { run(target, *options); });
  command
      ->add_option(
          "--set", options->assignments,
          "On the primary: changes a limit of the running pair, as in guest.files_mib=8192")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command->add_flag("--reload", options->reload,
                    "On the primary: raises each limit that is higher in the file");
  command->add_flag("--json", options->as_json, "Prints one JSON object");
}

}  // namespace abreast::cli
