// A digest of the output that a primary has reported to its backup, which is all that the backup
// can release. A primary that has been put back with its memory has forgotten some of that, and
// has reported other output since. journal/a-vote-waits-for-the-partner.md
#pragma once

#include <deque>

#include "base/bytes.h"

namespace abreast::replica {

// Stands for the first so many messages of reports on one link.
struct OutputMark {
  OutputMark after(Bytes reports) const;
  bool operator==(const OutputMark&) const = default;

  uint64_t messages = 0;
  uint64_t digest = 0;
};

// The primary's side.
class ReportedOutput {
 public:
  // A lease runs out long before a backup is so far behind.
  static constexpr size_t kMostMarks = 1 << 16;

  void add(Bytes reports);
  // Whether it has sent those messages. A mark that is too old to be checked passes.
  bool has(const OutputMark& mark) const;

 private:
  OutputMark last_;
  std::deque<uint64_t> digests_;  // of the latest marks, which end with that one
};

}  // namespace abreast::replica
