// Until a volume is mounted, programs write to the disk's folder, which the service never reads
// again. So each machine notes since when that folder has lain open, and a mount hides no file that
// has changed since. It lies open for as long as a program holds a part of it, too:
// journal/a-mount-hides-no-new-file.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/mount/holders.h"

namespace abreast::io {

// Of one service. Volumes' paths have no links or dots. A note that can't be written is logged, and
// stops nothing.
class CoverNotes {
 public:
  using Path = std::filesystem::path;

  struct LeftOut {
    bool empty() const { return files.empty() && holders.empty(); }

    std::vector<Path> files;      // that have changed while the folder lay open
    std::vector<Holder> holders;  // for whom it still does
  };

  // Each has a folder of its own, since root must write nowhere that the replica's user can.
  CoverNotes(const Path& state_folder, const std::string& service)
      : replicas_folder_(state_folder / "mounts" / service),
        mounts_folder_(Path(state_folder).concat("-mount") / service) {}

  // The service is about to fill that volume: from this machine's disk, or else from another's.
  void note_filling(const Path& volume, bool is_from_here, bool is_covered) const;
  // For a mount that has just covered the folder, which it now reaches at `disk`. It goes on
  // giving such files until they have gone. Throws Error.
  LeftOut left_out(const Path& volume, const Path& disk, bool was_covered) const;
  // The mount has covered every volume that the machine's file names.
  void note_mounted() const;
  // The last mount found something left out, or none has looked yet.
  bool awaits_look(const Path& volume) const;

 private:
  struct Note {
    Duration at{};     // by the wall clock
    std::string boot;  // in which it was covered then. Empty if it has lain open since
  };

  std::optional<Note> latest(const Path& volume) const;
  std::optional<Duration> open_since(const Path& volume, bool was_covered) const;
  static std::optional<Note> read(const Path& file);
  static void write(const Path& file, const Note& note);

  const Path replicas_folder_;
  const Path mounts_folder_;
};

}  // namespace abreast::io
