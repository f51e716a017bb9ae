// Names that the server has removed. Another machine's disk may have them, left over from some
// earlier life, and must not bring them back. But as on Linux, what another program makes after a
// removal shows.
//
// A server may go through names without end, so those that the disk didn't have are no entries of
// the tree, which has a limit. Once a folder has had many, they give way to ForgottenNames, and to
// a list of what this disk does have there, which makes up for that one's mistakes.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/digest.h"
#include "guest/filesystem/path.h"

namespace abreast::guest::leftovers {

// No file at all counts as the old one.
enum class Finding { kTheOld, kTheOldTouched, kTheSameAgain, kAnother };
inline bool is_later(Finding found) {
  return found == Finding::kTheSameAgain || found == Finding::kAnother;
}

// A guest is known by when it started.
int64_t this_guest();
// Zero if the file system doesn't say.
int64_t born_at_ns(const Path& path);

// What the disk had at a name that the server has removed, and still has. A folder counts as the
// old one until it is made anew, whatever is put into it.
class RemovedFile : public heap::Allocated {
 public:
  RemovedFile(const Path& path, const struct stat& status);

  // What this machine's disk has there now. It changes nothing, and adds to `bytes_read`.
  Finding look(const Path& path, int64_t& bytes_read) const;
  // Whether that is a later file. If so, the caller must drop this.
  bool gives_way(const Path& path) const;
  // Whether this machine has been the primary since, and now has another file there, or none.
  bool was_replaced_here(const Path& path) const;
  // Whether a file of that number is the one that this machine had.
  bool had_number(ino_t number) const { return removed_by_ == this_guest() && number == number_; }
  // For a folder: its time of change, if a name may have come to it since it was removed, and since
  // a search at such a time found none.
  std::optional<int64_t> unsearched_change(const KeptPath& path) const;
  void note_searched(int64_t changed_at_ns);

 private:
  int64_t removed_at_ns_;  // of the day
  int64_t removed_by_;
  uint64_t takeovers_before_;
  ino_t number_;  // these three are of that machine's copy
  int64_t born_at_ns_;
  int64_t written_at_ns_;
  bool is_folder_;
  int64_t size_;
  Digest beginning_;
  int64_t searched_change_ns_ = 0;
};

// For a name that the disk doesn't have. The folder of `path` must show the disk.
void note_removal(std::string_view path);
// For a folder that the server has found empty and removed. Unless it showed the disk, or an
// earlier one did, what is there now is known only by its times.
void note_emptying(std::string_view folder, bool showed_disk);
// For a folder that the server made at that time, and that another program has since made on this
// disk too.
void note_making(std::string_view folder, int64_t at_ns);
// Whether what this machine's disk has at `path` is a leftover.
bool include(const Path& path);

}  // namespace abreast::guest::leftovers
