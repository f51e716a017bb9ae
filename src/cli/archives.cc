#include "cli/archives.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "base/sync.h"
#include "cli/progress.h"
#include "config/storage_key.h"
#include "daemon/loop/kept_record.h"
#include "io/disk/open_files.h"
#include "io/disk/pipe.h"
#include "io/launch/file_store.h"

namespace abreast::cli {

namespace fs = std::filesystem;

void hand_over(const fs::path& path) {
  struct stat folder {};
  or_throw(stat(path.parent_path().c_str(), &folder), "look at " + path.parent_path().string());
  or_throw(lchown(path.c_str(), folder.st_uid, folder.st_gid), "hand over " + path.string());
}

void make_folder(const fs::path& path) {
  if (fs::exists(path)) return;
  make_folder(path.parent_path());
  or_throw(mkdir(path.c_str(), S_IRWXU), "create " + path.string());
  hand_over(path);
  sync_to_disk(path.parent_path());
}

launch::GuestFiles keep_files(const replica::ServiceDescription& service,
                              const store::Attachments& files) {
  const fs::path folder = kept_files_of(service);
  if (folder.empty()) return {};
  const launch::FileStore kept(folder.parent_path());
  if (!kept.find(folder.filename()) && !files.empty()) {
    make_folder(folder);
    for (const auto& [name, bytes] : files) {
      const fs::path path = folder / fs::path(name).filename();
      const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC;
      const Descriptor file(or_throw(open(path.c_str(), flags, 0600), "create " + path.string()));
      disk::write_all(file.get(), bytes, path);
      hand_over(path);
      sync_to_disk(path);
    }
    sync_to_disk(folder);
  }
  return kept.find(folder.filename()).value_or(launch::GuestFiles{});
}

void demand_storage(const config::Config& config) {
  if (!config.storage.is_on())
    throw Error("This command needs storage, which this machine's file turns off. See storage.md.");
}

CLI::App* add_archive_command(CLI::App& app, const char* name, const char* help,
                              const ArchiveAction& action) {
  auto target = std::make_shared<Target>();
  auto archive = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(name, help);
  command->add_option("ARCHIVE", *archive, "The archive's file, or - for a pipe")->required();
  add_file_argument(*command, *target);
  return command->callback([=] {
    or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");  // the image passes through it
    const config::Config config = target->load();
    demand_storage(config);
    action(config, *archive == kPipe ? fs::path(kPipe) : fs::absolute(*archive));
  });
}

static std::unique_ptr<store::Disk> open_archive(const fs::path& path) {
  if (path == kPipe) return std::make_unique<disk::Pipe>(STDIN_FILENO, "the standard input");
  if (std::error_code unknown; fs::exists(path, unknown) && !fs::is_regular_file(path, unknown))
    throw Error(path.string() + " is no regular file. To read the standard input, give -.");
  auto file = std::make_unique<disk::OpenFiles>();
  file->add(store::kArchiveName.text(),
            Descriptor(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string())),
            path);
  return file;
}

void read_archive(const config::Config& config, const fs::path& path,
                  const std::function<void(store::ArchiveReader&)>& use) {
  const config::StorageKey key = config::load_storage_key(config.storage);
  const std::unique_ptr<store::Disk> file = open_archive(path);
  try {
    store::ArchiveReader archive(*file, key.bytes);
    use(archive);
  } catch (const store::Unusable& error) {
    const char* flaw = error.condition == store::Condition::kWrongKey
                           ? "was saved with another storage key. Give this machine that one"
                       : error.condition == store::Condition::kTooNew
                           ? "was saved by a later release. Run that one"
                           : "is damaged, cut short, or no archive at all";
    throw Error(fmt::format("{} {}. The service has been left as it was.",
                            path == kPipe ? "The standard input" : path.string(), flaw));
  }
}

store::OnProgress show_progress(std::string doing) {
  return [doing = std::move(doing), progress = std::make_shared<Progress>(), shown = -1](
             uint64_t done_bytes, uint64_t total_bytes) mutable {
    const int step =
        static_cast<int>(total_bytes == 0 ? done_bytes >> 24 : 100 * done_bytes / total_bytes);
    if (std::exchange(shown, step) == step) return;
    progress->show(total_bytes == 0
                       ? fmt::format("{}: {} MiB", doing, done_bytes >> 20)
                       : fmt::format("{}: {}% of {} MiB", doing, step, total_bytes >> 20));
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
