// Tells a replica's own writes from those of a copy of it, such as a reverted or cloned machine.
//
// It follows a count that nobody else raises. Each write may land only while that is within a
// bound, even if it lands late. So there is a greatest count that this replica can have caused.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace abreast::replica {

class WriteCount {
 public:
  WriteCount() = default;  // it starts from whatever the first answer says
  explicit WriteCount(int64_t count) : has_start_(true), known_(count), greatest_(count) {}

  int64_t known() const { return known_; }

  // The bound for a write that is about to be sent.
  int64_t bound_write(uint64_t id) {
    const int64_t most = known_ + std::min(unsettled_++, kMostUnsettled);
    if (last_) greatest_ = std::max(greatest_, last_->count);
    last_ = {id, most + 1};
    return most;
  }

  // False if `count` is more than this replica's writes account for.
  bool on_answer(uint64_t id, bool was_written, int64_t count, int64_t unanswered_writes) {
    unsettled_ = unanswered_writes;
    if (last_ && last_->id == id && !was_written) last_.reset();
    if (!std::exchange(has_start_, true)) greatest_ = std::max(greatest_, count);
    if (count > std::max(greatest_, last_ ? last_->count : 0)) return false;
    known_ = std::max(known_, count);
    return true;
  }

 private:
  static constexpr int64_t kMostUnsettled = 8;

  struct Write {
    uint64_t id;
    int64_t count;  // the greatest that it can lead to
  };

  bool has_start_ = false;
  int64_t known_ = 0;
  int64_t unsettled_ = 0;  // writes that may have landed since that was known
  int64_t greatest_ = 0;
  std::optional<Write> last_;  // is not in greatest_, since it may yet be refused
};

}  // namespace abreast::replica
