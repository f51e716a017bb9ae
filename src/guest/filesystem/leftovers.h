// Names that the server has removed. Another machine's disk may have them, left over from some
// earlier life, and must not bring them back. But as on Linux, what another program makes after a
// removal shows.
//
// A server may go through names without end, so those that the disk didn't have are no entries of
// the tree, which has a limit. Once a folder has had many, they give way to ForgottenNames, and to
// a list of what this disk does have there, which makes up for that one's mistakes.
#pragma once

#include <sys/stat.h>

#include "base/digest.h"
#include "guest/filesystem/path.h"

namespace abreast::guest::leftovers {

// No file at all counts as the old one.
enum class Finding { kTheOld, kTheOldTouched, kALater };

// What the disk had at a name that the server has removed, and still has. A folder counts as the
// old one until it is made anew, whatever is put into it.
class RemovedFile : public heap::Allocated {
 public:
  RemovedFile(const Path& path, const struct stat& status);

  // What this machine's disk has there now. It changes nothing, and adds to `bytes_read`.
  Finding look(const Path& path, int64_t& bytes_read) const;
  // Whether that is a later file. If so, the caller must drop this.
  bool gives_way(const Path& path) const;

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
};

// For a name that the disk doesn't have. The folder of `path` must show the disk.
void note_removal(std::string_view path);
// For a folder that showed the disk, and that the server has found empty and removed.
void note_emptying(std::string_view folder);
// Whether what this machine's disk has at `path` is a leftover.
bool include(const Path& path);

}  // namespace abreast::guest::leftovers
