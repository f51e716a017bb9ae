#include <fmt/core.h>

#include "cli/archives.h"
#include "io/disk/point.h"
#include "protocol/fleet/columns.h"

namespace abreast::cli {
namespace {

using Json = nlohmann::ordered_json;

void list_points(const config::Config& config, bool as_json) {
  demand_storage(config);
  const disk::PointsFolder folder(config.storage.folder);
  std::vector<disk::Point> points = folder.list();
  std::ranges::sort(points, {}, &disk::Point::name);
  Json rows = Json::array();
  for (const disk::Point& point : points) {
    uint64_t bytes = 0;
    for (const auto& [file, size] : folder.files_of(point)) bytes += size;
    rows.push_back({{"point", point.name()},
                    {"occasion", name_of(point.occasion)},
                    {"epoch", point.mark.position.epoch},
                    {"history", fmt::format("{:016x}", point.lineage)},
                    {"mib", bytes >> 20}});
  }
  if (as_json) return fmt::print("{}\n", Json{{"points", rows}}.dump());
  if (points.empty())
    return fmt::print("This machine has no restore point. Each replica keeps its own.\n");
  fmt::print("{}`abreast rewind --to POINT` takes the service back to one.\n",
             fleet::columns(rows, {"point", "occasion", "epoch", "history", "mib"}));
}

}  // namespace

void add_points_command(CLI::App& app) {
  auto as_json = std::make_shared<bool>();
  add_command(app, "points", "Lists the earlier states that this machine's disk keeps",
              [=](const Target& target) { list_points(target.load(), *as_json); })
      ->add_flag("--json", *as_json, "Prints one JSON object");
}

}  // namespace abreast::cli
