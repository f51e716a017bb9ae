#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/random.h"
#include "base/sync.h"
#include "cli/archives.h"
#include "cli/twin_trial.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "io/disk/abandoned.h"
#include "io/disk/folder.h"
#include "io/disk/open_files.h"
#include "io/disk/whole_transfers.h"
#include "io/launch/file_store.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

// This runs as root, and the replica may not. So what it makes takes the owner of its folder.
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

// Gives the service's program and libraries, as this machine then keeps them, or else none.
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

// As the replica would find only after the old state had been ended.
void refuse_if_unlike(const config::Config& config, const replica::ServiceDescription& service,
                      launch::GuestFiles copies) {
  const auto obstacle = obstacle_to_running(config, service, std::move(copies));
  if (!obstacle) return;
  throw Error(fmt::format(
      "This machine cannot run what the archive holds: {}. Give it the saved service's settings.",
      *obstacle));
}

// A folder within the store's, whose own lock a waiting replica may hold.
class Staging {
 public:
  explicit Staging(const fs::path& store)
      : path_(store / disk::kStagingFolder), folder_(made(path_)) {
    clear();
  }
  ~Staging() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  store::Disk& disk() { return folder_; }
  void move_into_store() {
    moved_ = folder_.list();
    for (const std::string& name : moved_) {
      fs::rename(path_ / name, path_.parent_path() / name);
      hand_over(path_.parent_path() / name);
    }
    or_throw(sync_to_disk(path_.parent_path()) ? 0 : -1, "sync " + path_.parent_path().string());
  }
  void take_back() const {
    for (const std::string& name : moved_) fs::remove(path_.parent_path() / name);
  }

 private:
  static const fs::path& made(const fs::path& path) { return make_folder(path), path; }
  void clear() {
    for (const std::string& name : folder_.list()) folder_.remove(name);
  }

  const fs::path path_;
  disk::Folder folder_;
  std::vector<std::string> moved_;
};

void confirm(const config::Config& config, const store::Mark& mark) {
  fmt::print(stderr,
             "This takes {} back to {}, on this machine, and resets its connections.\n"
             "All that it has held since will be gone for good, also from its disks.\n"
             "No replica gives a sign of life, but a paused or cut-off one wouldn't: make sure.\n",
             config.service.name, time_of(mark));
  demand_service_name(config);
}

// It begins a history of its own, so no disk or replica of the old one can seem later.
void restore_from(store::ArchiveReader& archive, const config::Config& config, bool confirmed) {
  replica::ServiceDescription service = service_in(archive.description());
  name_the_silent(refuse_if_state_lives(config));
  refuse_if_unlike(config, service, keep_files(service, archive.attachments()));
  if (!confirmed) confirm(config, archive.mark());

  store::Mark mark = archive.mark();
  mark.position = {.epoch = std::max<uint64_t>(mark.position.epoch, 1),
                   .batch = mark.position.batch};
  const std::string address = config.link.address.text();
  replica::Record record{.lineage = random_number(),
                         .epoch = mark.position.epoch,
                         .primary = {config.machine.name, address},
                         .reason = "an operator restored an archive",
                         .disks = {{config.machine.name, address, mark.position}}};
  service.machine = config.machine.name;
  service.is_archive = true;
  Staging staging(config.storage.folder);
  archive.copy_to(staging.disk(), record.lineage, mark, replica::encode_description(service),
                  show_progress("Restoring"));

  // A replica may have woken meanwhile.
  const std::optional<std::string> old =
      daemon::insist(config, {.key = daemon::record_key(config)}).value;
  for (const replica::Record& each : refuse_if_state_lives(config).remembered) record.end(each);
  staging.move_into_store();
  try {
    daemon::replace_record(config, old, record);
  } catch (const daemon::RecordChanged&) {  // after any other error, the record may be ours
    staging.take_back();
    throw;
  }
  fmt::print("Restored the state of {}. `abreast run` on {} serves it, and the others then join.\n",
             time_of(mark), config.machine.name);
}

void restore(const config::Config& config, const fs::path& path, bool confirmed) {
  const config::StorageKey key = config::load_storage_key(config.storage);
  if (std::error_code unknown; fs::exists(path, unknown) && !fs::is_regular_file(path, unknown)) {
    throw Error(fmt::format("{} is no regular file. Copy the archive into one, and restore that.",
                            path.string()));
  }
  disk::OpenFiles file;
  file.add(store::kArchiveName.text(),
           Descriptor(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string())),
           path);
  try {
    store::ArchiveReader archive(file, key.bytes);
    restore_from(archive, config, confirmed);
  } catch (const store::Unusable& error) {
    const char* flaw = error.condition == store::Condition::kWrongKey
                           ? "was saved with another storage key. Give this machine that one"
                       : error.condition == store::Condition::kTooNew
                           ? "was saved by a later release. Run that one"
                           : "is damaged, cut short, or no archive at all";
    throw Error(fmt::format("{} {}. The service has been left as it was.", path.string(), flaw));
  }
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
