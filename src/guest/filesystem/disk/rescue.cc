#include "guest/filesystem/disk/rescue.h"

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/core/memory_use.h"
#include "guest/core/timer.h"
#include "guest/filesystem/disk/sole_files.h"
#include "guest/filesystem/node.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::rescue {
namespace {

// A lone replica has no cuts, and should be ready for a joiner's first.
constexpr int64_t kLookEveryNs = kSecond;
// So many files are looked at before every cut. More take at most a twentieth of the guest's time.
constexpr int64_t kFewFiles = 64;
constexpr int64_t kRestPerFileNs = 80'000;
// Each MiB takes about 2 ms.
constexpr int64_t kBytesAtCut = 16 << 20;
constexpr int64_t kBytesInStep = 256 << 10;
constexpr int64_t kStepEveryNs = 2 * kMillisecond;
// A file has a spare copy once it has been open for a while, so a quick download has none.
constexpr int64_t kBytesSparedAtOnce = 256 << 10;
constexpr int64_t kBytesSparedPerMillisecond = 32 << 10;
// Unless files are seldom opened: so much may be copied early, and is earned again at this rate.
constexpr int64_t kMaxEarlyBytes = 8 << 20;
constexpr int64_t kEarlyBytesPerMillisecond = 4 << 10;
// Spare copies may take such a share of files_mib, on top of it. Small files may differ by design,
// so large ones never leave them without room.
constexpr uint64_t kShareOfLarge = 16;
constexpr uint64_t kShareOfGrown = 8;
constexpr uint64_t kShareOfSmall = 4;

bool fits(int64_t bytes, uint64_t share) {
  return Contents::spare_bytes() + bytes <= gauge(Limit::kFiles).limit / share;
}

bool has_been_open_for_long(const DiskOrigin& origin) {
  const int64_t age_ms = (now_ns() - origin.unchanged_since_ns()) / kMillisecond;
  return origin.size() <= kBytesSparedAtOnce + age_ms * kBytesSparedPerMillisecond;
}

bool is_still(const DiskOrigin& origin) {
  return now_ns() >= origin.unchanged_since_ns() + kLookEveryNs;
}

// For a file that has a whole copy.
bool must_be_forsaken(const DiskOrigin& origin) {
  return origin.has_lost_path && origin.is_open_here() && origin.is_nameless();
}

// A periodic pair makes a checkpoint only for output, and an idle server has none.
void ask_for_checkpoint() {
  if (!at_cut() && !twin_runs_batch()) control().wants_checkpoint = 1;
}

class Rescuer final : public Timer {
 public:
  void work(int64_t bytes) {
    look();
    while (bytes > 0 && !copying_.empty()) bytes -= copy_part(copying_.front(), bytes);
    if (!copying_.empty()) return set(after(kStepEveryNs));
    set(DiskOrigin::open_files().empty() ? kNever : after(kLookEveryNs));
  }

  bool rests() const { return now_ns() < rests_until_ns_; }

 private:
  bool keeps_house() const override { return true; }
  void fire(uint64_t) override { work(kBytesInStep); }

  void look() {
    if (rests()) return;
    const int64_t looked_at_ns = std::exchange(looked_at_ns_, now_ns());
    int64_t count = 0;
    DiskOrigin::open_files().visit_while([&](DiskOrigin& origin) {
      origin.notice_rewriting();
      // A spare copy will do for a machine that the writer has yet to reach. Without one, it is
      // better to be sure that the writer has finished.
      const Node& file = origin.node();
      if ((file.has_whole_copy() && !file.has_doubtful_copy()) || is_still(origin))
        origin.sign_again_if_rewritten();
      return ++count, true;
    });
    DiskOrigin::open_files().visit_while([&](DiskOrigin& origin) {
      Node& file = origin.node();
      const bool has_room = file.has_begun_copy() || has_room_for(origin.size());
      if (origin.has_room_for_spare != has_room) origin.has_room_for_spare = has_room;
      if (origin.is_open_here() && origin.has_lost_path != origin.is_replaced())
        origin.has_lost_path = !origin.has_lost_path;
      if (origin.is_due_on_backup(now_ns()) && !origin.is_due_on_backup(looked_at_ns))
        ask_for_checkpoint();
      const bool lacks_copy = !file.has_begun_copy() && origin.is_open_here();
      const bool wants_spare =
          lacks_copy && (has_room ? has_been_open_for_long(origin) || origin.only_grows() ||
                                        take_early_bytes(origin.size())
                                  : sole_files::is_overdue(origin) && fits_in_memory(file));
      // One that finds no room is tried again at the next look.
      if (wants_spare || (lacks_copy && origin.has_lost_path))
        (void)file.begin_copy(wants_spare ? Node::Copy::kSpare : Node::Copy::kToBeTheFile);
      const bool has_work =
          file.has_whole_copy()
              ? must_be_forsaken(origin) || (file.has_doubtful_copy() && is_still(origin))
              : file.has_begun_copy() || origin.lacks_tags();
      if (has_work && !origin.rescue_link.is_linked()) {
        // A small one must not wait for a large one.
        origin.size() <= kMaxEarlyBytes ? copying_.push_front(origin) : copying_.push_back(origin);
      }
      return true;
    });
    if (count > kFewFiles) rests_until_ns_ = after(count * kRestPerFileNs);
  }

  bool take_early_bytes(int64_t bytes) {
    auto time_to_earn = [](int64_t some) {
      return some * kMillisecond / kEarlyBytesPerMillisecond;
    };
    if (bytes > kMaxEarlyBytes) return false;
    const int64_t earned_at_ns =
        std::max(early_bytes_earned_at_ns_, now_ns()) + time_to_earn(bytes);
    if (earned_at_ns > after(time_to_earn(kMaxEarlyBytes))) return false;
    early_bytes_earned_at_ns_ = earned_at_ns;
    return true;
  }

  // Returns how many bytes.
  static int64_t copy_part(DiskOrigin& origin, int64_t most) {
    Node& file = origin.node();
    // A twin that is handed a half-made copy need not have the file: a deployment may be under way.
    if (!origin.is_open_here()) {
      file.has_whole_copy() ? origin.rescue_link.unlink() : file.drop_copy();
      return 0;
    }
    if (file.pausing_copiers > 0) return origin.rescue_link.unlink(), 0;
    if (!file.has_begun_copy()) {
      const int64_t tagged = origin.tag_more();
      if (tagged == 0) origin.rescue_link.unlink();
      if (tagged == 0 && !origin.lacks_tags()) ask_for_checkpoint();
      return tagged;
    }
    const bool must_be_sure = must_be_forsaken(origin) || is_still(origin);
    auto is_in_doubt = [&] { return must_be_sure && file.has_doubtful_copy(); };
    const long count =
        file.has_whole_copy() && is_in_doubt() ? file.check_more(most) : file.copy_more(most);
    if (file.has_whole_copy() && !is_in_doubt()) {
      origin.rescue_link.unlink();
      if (must_be_forsaken(origin)) file.forsake_disk();
      ask_for_checkpoint();
    }
    return std::max(count, 0L);
  }

  List<DiskOrigin, &DiskOrigin::rescue_link> copying_;
  int64_t rests_until_ns_ = 0;
  int64_t looked_at_ns_ = 0;
  int64_t early_bytes_earned_at_ns_ = 0;  // all that have been taken
};

Immortal<Rescuer> rescuer;
// A server that has set no timer may take its time to start: see patience_ticks().
bool has_started = false;

}  // namespace

void before_cut() {
  has_started = true;
  rescuer->work(kBytesAtCut);
}

bool has_room_for(int64_t bytes) {
  return fits(bytes, is_cheap(bytes) ? kShareOfSmall : kShareOfLarge);
}

bool would_have_room_alone(int64_t bytes) {
  return is_cheap(bytes) || std::cmp_less_equal(bytes, gauge(Limit::kFiles).limit / kShareOfLarge);
}

bool has_room_to_grow(int64_t bytes) { return fits(bytes, kShareOfGrown); }

bool fits_in_memory(const Node& file) {
  return has_memory_for(Contents::spare_bytes() + file.size());
}

void drop_outsize_copy(Node& file) {
  if (file.is_on_disk() && !file.origin().has_lost_path && !would_have_room_alone(file.size()))
    file.drop_copy();
}

bool is_cheap(int64_t bytes) { return bytes <= kBytesSparedAtOnce; }

bool comes_by_next_cut(int64_t bytes) {
  const int64_t most_bytes = (DiskOrigin::open_file_count() + 1) * kBytesSparedAtOnce;
  return is_cheap(bytes) && !rescuer->rests() && most_bytes <= kBytesAtCut - kMaxEarlyBytes &&
         fits(most_bytes, kShareOfLarge);
}

void watch() {
  if (has_started && !rescuer->is_linked()) rescuer->set(after(kLookEveryNs));
}

}  // namespace abreast::guest::rescue
