// A primary that is put back with its memory makes commits under the positions of others, and may
// lose power before it finds out. So each commit on its disk says what it has come from, and a
// keeper's commit that is not among those shows the fork. journal/a-keeper-knows-its-sender.md
#pragma once

#include <vector>

#include "base/bytes.h"
#include "protocol/store/position.h"

namespace abreast::store {

// Empty for a commit that another machine has made.
class Descent {
 public:
  // Beyond this, those in the middle are left out.
  static constexpr size_t kMaxCommits = 512;

  // The primary has made another commit, and knows that `cleared` has been cleared.
  void extend(const Position& commit, int64_t stamp_ns, const Position& cleared);
  // No commit of this history up to here is in doubt.
  Position cleared() const;
  // The last commit should have come from that one, by their positions, and is not known to have.
  bool lacks(const Position& commit, int64_t stamp_ns) const;

  void append_to(Buffer& bytes) const;
  static Descent take(Reader& reader);

  bool operator==(const Descent&) const = default;

 private:
  // Two histories may count to the same batch, but not in the same nanosecond.
  struct Name {
    uint64_t batch = 0;
    int64_t stamp_ns = 0;

    bool operator==(const Name&) const = default;
  };
  struct Span {
    Position last;
    uint64_t cleared_batch = 0;  // of the same epoch
    uint64_t commits = 0;

    bool operator==(const Span&) const = default;
  };

  Span span_;
  std::vector<Name> commits_;  // since the cleared one, the last among them
};

}  // namespace abreast::store
