#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "base/sync.h"
#include "cli/archives.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "io/disk/open_files.h"
#include "io/disk/whole_transfers.h"
#include "io/launch/file_store.h"
#include "protocol/store/store.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

struct Checkpoint {
  uint64_t lineage = 0;
  store::Survey survey;
};

// The record in which this machine's disk has all that clients have been told.
replica::Record record_that_lists_us(const config::Config& config) {
  const std::optional<replica::Record> record = daemon::read_record(config).record;
  if (record && record->disk_of(config.machine.name) != nullptr) return *record;
  std::vector<std::string> names;
  for (const replica::Disk& disk : record ? record->disks : std::vector<replica::Disk>{})
    names.push_back(disk.machine);
  throw Error(fmt::format(
      "This machine's disk may lack what clients have been told.{} --even-if-stale saves it all "
      "the same.",
      names.empty() ? "" : fmt::format(" Run this on {}.", fmt::join(names, " or "))));
}

store::Survey survey_whole(store::Disk& disk, const store::Key& key, uint64_t lineage) {
  store::Survey survey = store::survey(disk, key, lineage);
  if (survey.found.condition == store::Condition::kWhole) return survey;
  throw Error("This machine's disk has no checkpoint that can be saved. " + survey.found.detail);
}

Checkpoint latest_of(store::Disk& disk, const store::Key& key, const replica::Record& record,
                     const replica::Disk& listed) {
  Checkpoint found{record.lineage, survey_whole(disk, key, record.lineage)};
  if (found.survey.found.mark.position >= listed.since) return found;
  throw Error("This machine's disk has lost checkpoints. --even-if-stale saves it all the same.");
}

// Of any service that the disk has had. If none is whole, the error is of one that is not.
Checkpoint newest_on(store::Disk& disk, const store::Key& key) {
  std::set<uint64_t> lineages;
  for (const std::string& file : disk.list())
    lineages.insert(store::SegmentName::parse(file).value_or(store::SegmentName{}).lineage);
  std::optional<Checkpoint> newest;
  for (uint64_t lineage : lineages) {
    store::Survey survey = store::survey(disk, key, lineage);
    if (survey.found.condition == store::Condition::kWhole &&
        (!newest || survey.found.mark.unix_ns > newest->survey.found.mark.unix_ns)) {
      newest = {lineage, std::move(survey)};
    }
  }
  if (newest) return *newest;
  const uint64_t any = lineages.empty() ? 0 : *lineages.begin();
  return {any, survey_whole(disk, key, any)};
}

// Other machines' program and libraries may have been updated since the service started.
store::Attachments kept_files(const replica::ServiceDescription& service) {
  const fs::path folder = kept_files_of(service);
  store::Attachments files;
  if (folder.empty() || !launch::FileStore(folder.parent_path()).find(folder.filename())) {
    fmt::print(stderr,
               "This machine keeps no copy of the server's program and libraries, so the archive "
               "can be restored only where they are still the same.\n");
    return files;
  }
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    const std::string path = each.path();
    const Descriptor file(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
    Buffer& bytes = files[each.path().filename()] = Buffer(each.file_size());
    if (!disk::read_all(file.get(), 0, bytes, path)) throw Error(path + " has been cut short.");
  }
  return files;
}

// So that answers don't wait for the disk.
store::OnProgress at_a_pace(store::OnProgress show) {
  constexpr double kBytesPerSecond = 200 << 20;
  return [show = std::move(show), began = Clock::now()](uint64_t done_bytes, uint64_t total_bytes) {
    const std::chrono::duration<double> due(static_cast<double>(done_bytes) / kBytesPerSecond);
    std::this_thread::sleep_until(began + std::chrono::duration_cast<Duration>(due));
    show(done_bytes, total_bytes);
  };
}

// An earlier archive of that name stays until this one is whole.
class Draft {
 public:
  explicit Draft(fs::path archive) : archive_(std::move(archive)) {
    if (fs::exists(archive_) && !fs::is_regular_file(archive_))
      throw Error(archive_.string() + " is no regular file. Give the name of a file to write.");
    const int fd = or_throw(mkostemp(path_.data(), O_CLOEXEC), "create " + archive_.string());
    file.add(store::kArchiveName.text(), Descriptor(fd), archive_);
  }
  ~Draft() { unlink(path_.c_str()); }

  void publish() const {
    or_throw(rename(path_.c_str(), archive_.c_str()), "create " + archive_.string());
    or_throw(sync_to_disk(archive_.parent_path()) ? 0 : -1,
             "sync the folder of " + archive_.string());
  }

  disk::OpenFiles file;

 private:
  const fs::path archive_;
  std::string path_ = archive_.string() + ".partial-XXXXXX";
};

void save(const config::Config& config, const fs::path& archive, bool even_if_stale) {
  const config::StorageKey key = config::load_storage_key(config.storage);
  // What clients were told before this, the disk has from now on.
  const auto record = even_if_stale ? std::nullopt : std::optional(record_that_lists_us(config));
  disk::OpenFiles segments = disk::OpenFiles::segments_in(config.storage.folder);
  const Checkpoint checkpoint =
      record ? latest_of(segments, key.bytes, *record, *record->disk_of(config.machine.name))
             : newest_on(segments, key.bytes);
  const store::Found& found = checkpoint.survey.found;
  Draft draft(archive);
  store::write_archive(segments, key.bytes, checkpoint.lineage, checkpoint.survey,
                       kept_files(service_in(found.description)), draft.file,
                       at_a_pace(show_progress("Saving")));
  draft.publish();
  fmt::print("Saved the state of {} in {}. Only this service's storage key can read it.\n",
             time_of(found.mark), archive.string());
}

}  // namespace

void add_save_command(CLI::App& app) {
  auto even_if_stale = std::make_shared<bool>();
  // This gets a state off a disk that doesn't count, or without etcd. It is off because that state
  // may lack what clients were told, and has no gain to measure. Use it once no disk that counts is
  // left. journal/an-archive-is-restored-as-a-new-history.md
  add_archive_command(app, "save", "Backs the service up to one file, an archive, while it serves",
                      [=](const config::Config& config, const config::Path& archive) {
                        save(config, archive, *even_if_stale);
                      })
      ->add_flag("--even-if-stale", *even_if_stale,
                 "Saves whatever this machine's disk has, without asking etcd");
}

}  // namespace abreast::cli
