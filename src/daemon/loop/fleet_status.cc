#include "daemon/loop/fleet_status.h"

#include <thread>

#include "daemon/loop/arbiter.h"

namespace abreast::daemon {

constexpr Duration kReadAgainAfter = 500ms;

fleet::Listing within(const std::string& folder, const fleet::Listing& listing) {
  fleet::Listing inside;
  for (const auto& [key, value] : listing) {
    if (key.starts_with(folder)) inside[key.substr(folder.size())] = value;
  }
  return inside;
}

fleet::Overview survey_fleet(const config::Config& config) {
  fleet::Overview overview(config.fleet.name, config::list_services(config.fleet));
  std::string folder = etcd_folder(config);
  for (;; std::this_thread::sleep_for(kReadAgainAfter)) {
    auto all = within(
        folder, insist(config, {folder, io::EtcdRequest::Kind::kList}, kListingTimeout).listing);
    std::erase_if(all, [](const auto& entry) { return is_notice(entry.first); });
    overview.read({within(fleet::kRecordsFolder, all), within(fleet::kMachinesFolder, all),
                   within(fleet::kRegistryFolder, all)},
                  Clock::now(), wall_clock() / 1ms);
    if (overview.is_settled()) return overview;
  }
}

}  // namespace abreast::daemon
