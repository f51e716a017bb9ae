#include "cli/twin_trial.h"

#include "cli/archives.h"
#include "daemon/loop/file_courier.h"
#include "daemon/loop/releases.h"
#include "daemon/loop/settings.h"

namespace abreast::cli {
namespace {

constexpr Duration kGuestStartsWithin = 30s;
constexpr const char* kModeDiffers = "service.mode differs";

std::unique_ptr<doctor::Trial> start_here(const config::Config& config,
                                          const replica::Release& release,
                                          launch::GuestFiles copies) {
  auto options = daemon::with_release(daemon::guest_options(config), release);
  options.copies = std::move(copies);
  options.may_lack_folder = true;
  return std::make_unique<doctor::Trial>(options, kGuestStartsWithin);
}

std::optional<std::string> obstacle_for(const doctor::Trial& guest,
                                        const replica::ServiceDescription& service) {
  if (!guest.alive()) return "its guest doesn't start";
  return replica::obstacle_to_joining(guest.process().fingerprint(), service.fingerprint);
}

// A joiner is, unless its own settings and disk give the service's release and runtime.
bool would_be_sent_files(const config::Config& config, const replica::Fingerprint& theirs) {
  if (!daemon::release_in(config.guest).can_stand_for(theirs.release)) return true;
  try {
    const auto own = start_here(config, theirs.release, {});
    return !own->alive() || replica::runtimes_differ(own->process().fingerprint(), theirs);
  } catch (const Error&) {
    return true;
  }
}

std::optional<std::string> obstacle_to_running(const config::Config& config,
                                               const replica::ServiceDescription& service,
                                               launch::GuestFiles copies) {
  if (service.mode != config.service.mode) return kModeDiffers;
  return obstacle_for(*start_here(config, service.fingerprint.release, std::move(copies)), service);
}

}  // namespace

std::unique_ptr<doctor::Trial> twin_for(const config::Config& config,
                                        const replica::ServiceDescription& service,
                                        launch::GuestFiles copies) {
  auto guest = start_here(config, service.fingerprint.release, std::move(copies));
  const std::optional<std::string> obstacle =
      service.mode != config.service.mode ? kModeDiffers : obstacle_for(*guest, service);
  if (!obstacle) return guest;
  throw Error("This machine cannot run that state: " + *obstacle +
              ". Give it the saved service's settings.");
}

std::optional<std::string> obstacle_to_pairing(const config::Config& config,
                                               const std::string& address) {
  const auto service = daemon::fetch_description(config.link, address);
  if (!service) return std::nullopt;
  const replica::Fingerprint& theirs = service->fingerprint;
  const config::Path kept = kept_files_of(*service);
  if (kept.empty()) return obstacle_to_running(config, *service, {});
  if (auto copies = launch::FileStore(kept.parent_path()).find(kept.filename()))
    return obstacle_to_running(config, *service, std::move(*copies));
  if (!would_be_sent_files(config, theirs)) return obstacle_to_running(config, *service, {});
  return obstacle_to_running(config, *service,
                             daemon::fetch_files(config.link, address, kept.filename(), {}));
}

}  // namespace abreast::cli
