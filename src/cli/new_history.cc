#include "cli/new_history.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/random.h"
#include "base/sync.h"
#include "cli/twin_trial.h"
#include "daemon/loop/arbiter.h"
#include "io/disk/abandoned.h"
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

const fs::path& made(const fs::path& path) { return make_folder(path), path; }

}  // namespace

void refuse_if_unlike(const config::Config& config, const replica::ServiceDescription& service,
                      const store::Attachments& files) {
  const auto obstacle = obstacle_to_running(config, service, keep_files(service, files));
  if (!obstacle) return;
  throw Error(fmt::format(
      "This machine cannot run that state: {}. Give it the saved service's settings.", *obstacle));
}

NewHistory::NewHistory(const config::Config& config, replica::ServiceDescription service,
                       const store::Mark& mark, std::string reason)
    : config_(config),
      service_(std::move(service)),
      mark_(mark),
      path_(config.storage.folder / disk::kStagingFolder),
      staging_(made(path_)) {
  for (const std::string& name : staging_.list()) staging_.remove(name);
  mark_.position = {.epoch = std::max<uint64_t>(mark.position.epoch, 1),
                    .batch = mark.position.batch};
  const std::string address = config.link.address.text();
  record_ = {.lineage = random_number(),
             .epoch = mark_.position.epoch,
             .primary = {config.machine.name, address},
             .reason = std::move(reason),
             .disks = {{config.machine.name, address, mark_.position}}};
  service_.machine = config.machine.name;
  service_.is_archive = true;
}

NewHistory::~NewHistory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

store::NewLineage NewHistory::target() {
  return {staging_, record_.lineage, mark_, replica::encode_description(service_)};
}

void NewHistory::begin(const std::optional<std::string>& old,
                       const std::deque<replica::Record>& ended) {
  for (const replica::Record& each : ended) record_.end(each);
  const fs::path store = path_.parent_path();
  const std::vector<std::string> names = staging_.list();
  for (const std::string& name : names) {
    fs::rename(path_ / name, store / name);
    hand_over(store / name);
  }
  or_throw(sync_to_disk(store) ? 0 : -1, "sync " + store.string());
  try {
    daemon::replace_record(config_, old, record_);
  } catch (const daemon::RecordChanged&) {  // after any other error, the record may be ours
    for (const std::string& name : names) fs::remove(store / name);
    throw;
  }
}

}  // namespace abreast::cli
