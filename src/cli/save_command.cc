#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/sync.h"
#include "cli/archives.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/last_archive.h"
#include "daemon/loop/signs_of_life.h"
#include "daemon/loop/stop_order.h"
#include "guest/features.h"
#include "io/disk/abandoned.h"
#include "io/disk/open_files.h"
#include "io/disk/pipe.h"
#include "io/disk/ring_thread.h"
#include "io/disk/whole_transfers.h"
#include "io/launch/file_store.h"
#include "protocol/membership/latest_state.h"
#include "protocol/store/store.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRolledBack =
    "etcd has been rolled back, so this machine's disk may lack what clients have been told. "
    "Start the service first.";

struct Options {
  bool even_if_stale = false;
  bool skips_on_spare = false;
};

struct Checkpoint {
  uint64_t lineage = 0;
  store::Survey survey;
};

[[noreturn]] void refuse(const std::string& sentences) {
  throw Error(sentences + " --even-if-stale saves it all the same.");
}

// It must list this machine's disk.
replica::Record ask_arbiter(const config::Config& config) {
  const std::optional<replica::Record> record = daemon::read_record(config).record;
  if (record && record->disk_of(config.machine.name) != nullptr) return *record;
  std::vector<std::string> names;
  for (const replica::Disk& disk : record ? record->disks : std::vector<replica::Disk>{})
    names.push_back(disk.machine);
  refuse(
      fmt::format("This machine's disk may lack what clients have been told.{}",
                  names.empty() ? "" : fmt::format(" Run this on {}.", fmt::join(names, " or "))));
}

replica::Record record_of(const replica::Testimony& witness) {
  return witness.record.value_or(witness.latest_seen.value_or(replica::Record{}));
}

struct Evidence {
  replica::Record record;
  store::Position floor;      // the disk must have come so far
  bool replica_runs = false;  // on this machine
};

// A disk can't show that it is the latest. A living replica knows what was cleared last, and so did
// those that were stopped. Failing that, whatever another seat holds may have been.
store::Position floor_by(const config::Config& config, const replica::Record& record,
                         const std::vector<replica::Testimony>& witnesses) {
  store::Position floor;
  store::Position last_commit;
  bool replica_lives = false;
  std::set<std::string> silent;
  for (const replica::Seat& seat : record.seats) silent.insert(seat.name);
  silent.erase(config.machine.name);
  for (const replica::Testimony& each : witnesses) {
    if (record_of(each).lineage != record.lineage) continue;
    floor = std::max(floor, each.floor);
    if (each.last_commit.restoration == record.restoration)
      last_commit = std::max(last_commit, each.last_commit);
    replica_lives |=
        each.record && (each.witness == record.primary || each.witness == record.backup);
    if (!each.is_undecided) silent.erase(each.witness.name);
  }
  if (replica_lives || record.seats.empty()) return floor;
  if (const auto saved = daemon::saved_at_stop(config, record))
    return std::max(floor, saved->floor);
  if (silent.empty()) return std::max(floor, last_commit);
  refuse(fmt::format(
      "The service is down, and was not ended by `abreast stop`. {} may know of answers that this "
      "machine's disk lacks, and did not answer. Start the service first.",
      fmt::join(silent, " or ")));
}

// The record is read last, so nobody knows of a later one unless the arbiter has forgotten that.
Evidence gather_evidence(const config::Config& config) {
  const daemon::Census census = daemon::take_census(config);
  const replica::Record record = ask_arbiter(config);
  std::vector<replica::Testimony> witnesses = census.holders;
  std::ranges::copy(census.spares, std::back_inserter(witnesses));
  if (census.own) witnesses.push_back(*census.own);
  std::vector<replica::Record> known = census.records();
  std::ranges::transform(witnesses, std::back_inserter(known), record_of);
  for (const replica::Record& each : known) {
    if (each.is_later_than(record)) refuse(kRolledBack);
  }
  return {record, floor_by(config, record, witnesses), census.own.has_value()};
}

store::Survey survey_whole(store::Disk& disk, const store::Key& key, uint64_t lineage) {
  store::Survey survey = store::survey(disk, key, lineage);
  if (survey.found.condition == store::Condition::kWhole) return survey;
  throw Error("This machine's disk has no checkpoint that can be saved. " + survey.found.detail);
}

// An archive has no input log, so the checkpoint alone must have everything.
Checkpoint latest_of(store::Disk& disk, const store::Key& key, const config::Config& config,
                     const Evidence& evidence) {
  const uint64_t lineage = evidence.record.lineage;
  Checkpoint checkpoint{lineage, survey_whole(disk, key, lineage)};
  const store::Found& found = checkpoint.survey.found;
  const replica::ServiceDescription service = service_in(found.description);
  if (const auto flaw = flaw_of({service.machine, found.mark.position, service.is_archive},
                                config.machine.name, evidence.record, evidence.floor))
    refuse("This machine's disk " + *flaw);
  // There may have been a failover meanwhile.
  if (found.mark.position > evidence.record.end_of_epoch() &&
      found.mark.position >
          daemon::read_record(config).record.value_or(evidence.record).end_of_epoch())
    refuse(kRolledBack);
  return checkpoint;
}

// An archive has only a checkpoint, and clients may have been told of what follows that.
void await_checkpoint_of_log(const config::Storage& storage, const store::Key& key,
                             const Evidence& evidence) {
  constexpr Duration kComesWithin = 5s, kLookEvery = 100ms;
  const Duration patience = kComesWithin + (evidence.replica_runs ? storage.checkpoint_every : 0s);
  const fs::path& folder = storage.folder;
  const uint64_t lineage = evidence.record.lineage;
  const auto stored = [&] {
    disk::OpenFiles segments = disk::OpenFiles::segments_in(folder);
    return survey_whole(segments, key, lineage).found.mark.position;
  };
  store::Position needed = stored();
  disk::RingFile ring(folder);
  const store::LoggedInput logged = read_logged_input(ring, key, lineage, needed);
  if (logged.last_batch == 0 && logged.damage.empty()) return;
  needed.batch = std::max(logged.last_batch, needed.batch + 1);
  for (const Time deadline = Clock::now() + patience; stored() < needed;) {
    if (Clock::now() > deadline) {
      throw Error(
          "The last answers are only in this machine's input log. Start the service, or give it "
          "`abreast checkpoint`. --even-if-stale saves the state without them.");
    }
    std::this_thread::sleep_for(kLookEvery);
  }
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
  explicit Draft(const fs::path& archive) : archive_(fs::weakly_canonical(archive)) {
    if (fs::is_symlink(archive_) || (fs::exists(archive_) && !fs::is_regular_file(archive_)))
      throw Error(archive_.string() + " is no regular file. Give the name of a file to write.");
    remove_abandoned();
    const int fd = or_throw(mkostemp(path_.data(), O_CLOEXEC), "create " + archive_.string());
    flock(fd, LOCK_EX);  // where there are no locks, no draft seems abandoned
    file.add(store::kArchiveName.text(), Descriptor(fd), archive_);
  }
  ~Draft() { unlink(path_.c_str()); }

  void publish() const {
    or_throw(replace_on_disk(path_, archive_) ? 0 : -1, "create " + archive_.string());
  }

  disk::OpenFiles file;

 private:
  static constexpr const char* kMark = ".partial-abreast-";

  // Those of other archives too, since a name may have the date in it.
  void remove_abandoned() const {
    std::error_code error;
    for (fs::directory_iterator each(archive_.parent_path(), error), end; !error && each != end;
         each.increment(error)) {
      if (each->path().extension().string().starts_with(kMark)) disk::remove_if_abandoned(*each);
    }
  }

  const fs::path archive_;
  std::string path_ = archive_.string() + kMark + "XXXXXX";
};

// On the day of a restore it would be too late to learn that.
void name_rare_features(const replica::ServiceDescription& service, FILE* report) {
  std::set<std::string> rare = service.fingerprint.features_used;
  guest::for_each_feature(guest::features_where([](auto& each) { return each.portable; }),
                          [&](const guest::Feature& each) { rare.erase(std::string(each.name)); });
  if (rare.empty()) return;
  fmt::print(report,
             "It can be restored only on a processor that has {}. See \"Twins\" in guests.md.\n",
             fmt::join(rare, ", "));
}

// The record has a disk, and it is another's.
bool is_spare(const config::Config& config) {
  const replica::Record record = daemon::read_record(config).record.value_or(replica::Record{});
  return !record.disks.empty() && record.disk_of(config.machine.name) == nullptr;
}

void save(const config::Config& config, const fs::path& archive, const Options& options) {
  const bool to_pipe = archive == kPipe;
  FILE* report = to_pipe ? stderr : stdout;
  if (to_pipe && isatty(STDOUT_FILENO) != 0)
    throw Error("The standard output is a terminal. Give a pipe, or the name of a file.");
  if (to_pipe && options.skips_on_spare)
    throw Error("--skip-on-spare would leave the pipe's reader an empty archive. Give a file.");
  if (options.skips_on_spare && is_spare(config))
    return fmt::print("This machine is no replica now, so nothing was saved.\n");
  const config::StorageKey key = config::load_storage_key(config.storage);
  // What clients were told before this, the disk has from now on.
  const auto evidence =
      options.even_if_stale ? std::nullopt : std::optional(gather_evidence(config));
  if (evidence) await_checkpoint_of_log(config.storage, key.bytes, *evidence);
  disk::OpenFiles segments = disk::OpenFiles::segments_in(config.storage.folder);
  const Checkpoint checkpoint =
      evidence ? latest_of(segments, key.bytes, config, *evidence) : newest_on(segments, key.bytes);
  const store::Found& found = checkpoint.survey.found;
  disk::Pipe pipe(STDOUT_FILENO, "the standard output");
  const auto draft = to_pipe ? nullptr : std::make_unique<Draft>(archive);
  store::write_archive(segments, key.bytes, checkpoint.lineage, checkpoint.survey,
                       kept_files(service_in(found.description)),
                       draft ? static_cast<store::Disk&>(draft->file) : pipe,
                       at_a_pace(show_progress("Saving")));
  if (draft) draft->publish();
  daemon::note_archive(Duration(found.mark.unix_ns) / 1ms);
  fmt::print(report, "Saved the state of {} in {}. Only this service's storage key can read it.\n",
             time_of(found.mark), to_pipe ? "the pipe" : archive.string());
  name_rare_features(service_in(found.description), report);
}

}  // namespace

void add_save_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_archive_command(
      app, "save", "Backs the service up to one file, an archive, while it serves",
      [=](const config::Config& config, const config::Path& archive) {
        save(config, archive, *options);
      });
  // This gets a state off a disk that doesn't count, or without etcd. It is off because that state
  // may lack what clients were told, and has no gain to measure. Use it once no disk that counts is
  // left. journal/an-archive-is-restored-as-a-new-history.md
  command->add_flag("--even-if-stale", options->even_if_stale,
                    "Saves whatever this machine's disk has, without asking etcd");
  // This lets one timer run on every machine. It is off because a person who asks for an archive
  // must hear that there is none. journal/an-archive-is-restored-as-a-new-history.md
  command->add_flag("--skip-on-spare", options->skips_on_spare,
                    "Succeeds, and saves nothing, on a machine that is no replica");
}

}  // namespace abreast::cli
