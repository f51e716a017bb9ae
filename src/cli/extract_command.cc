// Only an archive's own runtime knows where in the image its files are. So a guest is given that
// image, and hands them over as for a restart. The server never runs.
#include <fmt/chrono.h>

#include "cli/archives.h"
#include "cli/doctor/trial.h"
#include "cli/extraction.h"
#include "cli/twin_trial.h"
#include "guest/volume_stream.h"
#include "io/dirty/existing_extents.h"
#include "io/dirty/mapping.h"
#include "io/disk/pipe.h"
#include "protocol/store/log_reader.h"

namespace abreast::cli {
namespace {

using guest::VolumeRecord;
using Kind = VolumeRecord::Kind;

struct Options {
  bool lists = false;
  std::string folder;
};

void load(store::ArchiveReader& archive, const launch::GuestProcess& guest) {
  const dirty::Mapping image(guest::kImageBytes, guest.image_fd());
  for (const checkpoint::Extent& extent : dirty::existing_extents(guest.image_fd()))
    std::ranges::fill(extent.in(image.bytes()), 0);
  store::LogReader log(image.bytes(), checkpoint::WorkerPool::alone());
  const auto apply = [&](Buffer& changes) {
    log.apply_entries(changes);
    changes.clear();
  };
  archive.read_rest(apply, show_progress("Loading"));
}

void list(const struct stat& status, std::string path) {
  const char kind = S_ISDIR(status.st_mode)   ? 'd'
                    : S_ISLNK(status.st_mode) ? 'l'
                    : S_ISREG(status.st_mode) ? 'f'
                                              : '?';
  std::ranges::replace_if(
      path, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, '?');
  fmt::print("{} {:04o} {:>12} {:%FT%TZ} {}\n", kind, status.st_mode & ALLPERMS, status.st_size,
             fmt::gmtime(status.st_mtime), path);
}

// Without an `extraction` it lists them.
void take_files(const Descriptor& stream, Extraction* extraction) {
  disk::Pipe pipe(stream.get(), "the archive's files");
  VolumeRecord record;
  Buffer bytes;
  while (pipe.take({reinterpret_cast<uint8_t*>(&record), sizeof record}) &&
         record.version <= VolumeRecord::kVersion && record.kind != Kind::kFailure &&
         std::max<uint64_t>(record.path_bytes, record.bytes) <= VolumeRecord::kMaxBytes) {
    if (record.kind == Kind::kEnd) return;
    bytes.resize(record.path_bytes + record.bytes);
    if (!pipe.take(bytes)) break;
    const std::string path(bytes.begin(), bytes.begin() + record.path_bytes);
    const Bytes rest = Bytes(bytes).subspan(record.path_bytes);
    const bool is_name = record.kind == Kind::kVolume || record.kind == Kind::kName;
    if (extraction == nullptr) {
      if (is_name || record.kind == Kind::kHardLink) list(record.status, path);
    } else if (is_name) {
      extraction->add(path, record.status);
    } else if (record.kind == Kind::kHardLink) {
      extraction->add_hard_link(path, {rest.begin(), rest.end()});
    } else if (record.kind == Kind::kData) {
      extraction->write(record.offset, rest);
    }
  }
  throw Error("The archive's runtime has not given all of its files.");
}

void extract(store::ArchiveReader& archive, const config::Config& config, const Options& options) {
  const replica::ServiceDescription service = service_in(archive.description());
  if (!options.lists && exists(std::filesystem::symlink_status(options.folder)))
    throw Error(options.folder + " exists. Name a folder that is to be made.");
  const auto guest = twin_for(config, service, keep_files(service, archive.attachments()));
  load(archive, guest->process());
  const Descriptor stream = guest->process().hand_over_files();
  if (options.lists) return take_files(stream, nullptr);
  Extraction extraction(options.folder);
  take_files(stream, &extraction);
  extraction.finish();
  fmt::print("The server's files of {} are in {}. They are not encrypted.\n",
             time_of(archive.mark()), options.folder);
}

}  // namespace

void add_extract_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_archive_command(
      app, "extract", "Lists or copies out the server's files in an archive, with no service",
      [=](const config::Config& config, const config::Path& path) {
        if (options->lists == !options->folder.empty()) throw Error("Give either --list or --to.");
        read_archive(config, path,
                     [&](store::ArchiveReader& archive) { extract(archive, config, *options); });
      });
  command->add_flag("--list", options->lists, "Prints each file's kind, mode, size, time and path");
  command->add_option("--to", options->folder, "A new folder, in which they get their whole paths");
}

}  // namespace abreast::cli
