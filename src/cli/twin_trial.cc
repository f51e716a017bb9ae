#include "cli/twin_trial.h"

#include "cli/archives.h"
#include "cli/doctor/trial.h"
#include "daemon/loop/file_courier.h"
#include "daemon/loop/releases.h"
#include "daemon/loop/settings.h"

namespace abreast::cli {
namespace {

constexpr Duration kGuestStartsWithin = 30s;

std::optional<replica::Fingerprint> fingerprint_here(const config::Config& config,
                                                     const replica::Release& release,
                                                     launch::GuestFiles copies) {
  auto options = daemon::with_release(daemon::guest_options(config), release);
  options.copies = std::move(copies);
  options.may_lack_folder = true;
  const doctor::Trial trial(options, kGuestStartsWithin);
  return trial.alive() ? std::optional(trial.process().fingerprint()) : std::nullopt;
}

// A joiner is, unless its own settings and disk give the service's release and runtime.
bool would_be_sent_files(const config::Config& config, const replica::Fingerprint& theirs) {
  if (!daemon::release_in(config.guest).can_stand_for(theirs.release)) return true;
  try {
    const auto own = fingerprint_here(config, theirs.release, {});
    return !own || replica::runtimes_differ(*own, theirs);
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

std::optional<std::string> obstacle_to_running(const config::Config& config,
                                               const replica::ServiceDescription& service,
                                               launch::GuestFiles copies) {
  if (service.mode != config.service.mode) return "service.mode differs";
  const auto own = fingerprint_here(config, service.fingerprint.release, std::move(copies));
  return own ? replica::obstacle_to_joining(*own, service.fingerprint) : "its guest doesn't start";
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
