#include <fmt/core.h>

#include "cli/new_history.h"
#include "cli/twin_trial.h"
#include "daemon/loop/arbiter.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

void confirm(const config::Config& config, const store::Mark& mark) {
  fmt::print(stderr,
             "This takes {} back to {}, on this machine, and resets its connections.\n"
             "All that it has held since is given up, and stays only in restore points.\n"
             "No replica gives a sign of life, but a paused or cut-off one wouldn't: make sure.\n",
             config.service.name, time_of(mark));
  demand_service_name(config);
}

void restore_from(store::ArchiveReader& archive, const config::Config& config, bool confirmed) {
  const replica::ServiceDescription service = service_in(archive.description());
  const store::Mark& mark = archive.mark();
  name_the_silent(refuse_if_state_lives(config));
  twin_for(config, service, keep_files(service, archive.attachments()));
  if (!confirmed) confirm(config, mark);
  NewHistory history(config, service, mark, "an operator restored an archive");
  archive.copy_to(history.target(), show_progress("Restoring"));

  // A replica may have woken meanwhile.
  const std::optional<std::string> old =
      daemon::insist(config, {.key = daemon::record_key(config)}).value;
  history.begin(old, refuse_if_state_lives(config).remembered);
  fmt::print("Restored the state of {}. `abreast run` on {} serves it, and the others then join.\n",
             time_of(mark), config.machine.name);
}

void restore(const config::Config& config, const fs::path& path, bool confirmed) {
  if (path == kPipe && !confirmed)
    throw Error("An archive on the standard input needs --yes, since nothing can be asked there.");
  read_archive(config, path,
               [&](store::ArchiveReader& archive) { restore_from(archive, config, confirmed); });
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto confirmed = std::make_shared<bool>();
  add_archive_command(app, "restore",
                      "Brings the service back from an archive. Refused while a replica lives",
                      [=](const config::Config& config, const config::Path& archive) {
                        restore(config, archive, *confirmed);
                      })
      ->add_flag("--yes", *confirmed, "Doesn't ask for the service's name");
}

}  // namespace abreast::cli
