#include "cli/new_history.h"

#include "base/random.h"
#include "base/sync.h"
#include "daemon/loop/arbiter.h"
#include "io/disk/abandoned.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

const fs::path& made(const fs::path& path) { return make_folder(path), path; }

}  // namespace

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
