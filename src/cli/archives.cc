#include "cli/archives.h"

#include <fmt/chrono.h>
#include <sys/prctl.h>

#include "cli/progress.h"
#include "daemon/loop/kept_record.h"

namespace abreast::cli {

void demand_storage(const config::Config& config) {
  if (!config.storage.is_on())
    throw Error("This command needs storage, which this machine's file turns off. See storage.md.");
}

CLI::App* add_archive_command(CLI::App& app, const char* name, const char* help,
                              const ArchiveAction& action) {
  auto target = std::make_shared<Target>();
  auto archive = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(name, help);
  command->add_option("ARCHIVE", *archive, "The archive's file")->required();
  add_file_argument(*command, *target);
  return command->callback([=] {
    or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");  // the image passes through it
    const config::Config config = target->load();
    demand_storage(config);
    action(config, std::filesystem::absolute(*archive));
  });
}

store::OnProgress show_progress(std::string doing) {
  return [doing = std::move(doing), progress = std::make_shared<Progress>(), shown = -1](
             uint64_t done_bytes, uint64_t total_bytes) mutable {
    const int percent = static_cast<int>(100 * done_bytes / std::max<uint64_t>(total_bytes, 1));
    if (std::exchange(shown, percent) != percent)
      progress->show(fmt::format("{}: {}% of {} MiB", doing, percent, total_bytes >> 20));
  };
}

std::string time_of(const store::Mark& mark) {
  const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(Duration(mark.unix_ns));
  return fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t{seconds.count()}));
}

replica::ServiceDescription service_in(const std::string& description) {
  std::optional<replica::ServiceDescription> service = replica::decode_description(description);
  if (!service) throw Error("This release does not understand the checkpoint's description.");
  return std::move(*service);
}

config::Path kept_files_of(const replica::ServiceDescription& service) {
  const config::Path name = config::Path(service.fingerprint.files).filename();
  return name.empty() ? name : daemon::state_folder() / "files" / name;
}

}  // namespace abreast::cli
