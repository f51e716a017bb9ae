#include "daemon/loop/releases.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/json_text.h"
#include "base/random.h"
#include "base/sync.h"
#include "daemon/loop/kept_record.h"
#include "io/disk/whole_transfers.h"
#include "protocol/replica/service_json.h"

namespace abreast::daemon {

static config::Path release_file(const config::Config& config) {
  return state_folder() / (config.service.name + ".release");
}

replica::Release release_in(const config::Guest& guest) {
  return {.command = guest.command, .environment = guest.environment, .cores = guest.cores};
}

replica::Release release_as_configured(const config::Config& config) {
  replica::Release release = release_in(config.guest);
  try {
    release = release_in(config::load_config(config.machine.file).guest);
  } catch (const Error& error) {
    spdlog::warn("{} The settings that this machine started with are used.", error.what());
  }
  release.id = random_number() | 1;
  return release;
}

launch::GuestProcess::Options with_release(launch::GuestProcess::Options options,
                                           const replica::Release& release) {
  if (release.id == 0 && release.command.empty()) return options;
  if (release.command.empty() || release.cores < 1 || release.cores > guest::kMaxCores)
    throw Error("The release has no command, or an impossible number of cores.");
  options.command = release.command;
  options.environment = release.environment;
  options.cores = release.cores;
  if (!release.runtime.empty()) options.runtime = release.runtime;
  return options;
}

// The command and the environment may hold a password.
void keep_release(const config::Config& config, const replica::Release& release,
                  const std::string& files) {
  const std::string text =
      json_text(nlohmann::json(replica::Fingerprint{.files = files, .release = release}));
  const config::Path path = release_file(config);
  const config::Path draft = config::Path(path).concat(".new");
  const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC;
  const Descriptor file(or_throw(open(draft.c_str(), flags, 0600), "create " + draft.string()));
  disk::write_all(file.get(), Buffer(text.begin(), text.end()), draft);
  sync_to_disk(draft);
  or_throw(rename(draft.c_str(), path.c_str()), "write " + path.string());
  sync_to_disk(path.parent_path());
}

std::optional<replica::Fingerprint> kept_release(const config::Config& config) {
  return replica::parse_json<replica::Fingerprint>(read_kept_record(release_file(config)));
}

}  // namespace abreast::daemon
