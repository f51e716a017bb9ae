// The sizes that a mount's kernel may take its files to have. It makes an append at one of them.
//
// Linux keeps a size that it is told unless it has kept something else since it asked, and a write
// may have begun before that. So a size stays in doubt until a call under the file's lock ends it.
// journal/bugs/980-an-append-by-a-flag-overwrote-data.md
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace abreast::mount {

class KnownSizes {
 public:
  static constexpr size_t kMaxSizesOfFile = 256;
  enum class Match { kNone, kOne, kPerhapsAnOldOne };

  // These count the times that the kernel has been told of a file. The others ignore any other.
  void note_entry(uint64_t node, int64_t size);
  void forget(uint64_t node, uint64_t times);
  void note_status(uint64_t node, int64_t size);

  // These three are for a call that holds the file's lock, as every write does.
  void note_write(uint64_t node, int64_t end);
  // The kernel has `size`, or one that was noted after `since`.
  void settle(uint64_t node, int64_t size, uint64_t since);
  Match match(uint64_t node, int64_t offset) const;

  uint64_t now() const { return notes_; }

 private:
  struct File {
    uint64_t times_told = 0;
    std::map<int64_t, uint64_t> sizes;  // and when each was last noted
    bool has_had_more = false;
  };

  std::map<uint64_t, File> files_;
  uint64_t notes_ = 0;
};

}  // namespace abreast::mount
