#include "guest/filesystem/rescue.h"

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/core/timer.h"
#include "guest/filesystem/node.h"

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
// A larger file has a spare copy once it has been open for a while, so a download has none.
constexpr int64_t kBytesSparedAtOnce = 256 << 10;
constexpr int64_t kBytesSparedPerMillisecond = 4 << 10;
constexpr uint64_t kMaxSpareBytes = 64 << 20;
constexpr uint64_t kSpareShareOfLimit = 16;

bool deserves_spare(const DiskOrigin& origin, uint64_t spare_bytes) {
  const Gauge& files = gauge(Limit::kFiles);
  const int64_t age_ms = (now_ns() - origin.unchanged_since_ns()) / kMillisecond;
  return origin.size() <= kBytesSparedAtOnce + age_ms * kBytesSparedPerMillisecond &&
         spare_bytes + origin.size() <=
             std::min(kMaxSpareBytes, files.limit / kSpareShareOfLimit) &&
         files.used <= files.limit / 2 && origin.is_open_here();
}

// The server's own files come first.
bool must_give_way(const DiskOrigin& origin) {
  const Gauge& files = gauge(Limit::kFiles);
  return files.used > files.limit / 4 * 3 && origin.is_open_here() && !origin.is_replaced();
}

class Rescuer final : public Timer {
 public:
  void work(int64_t bytes) {
    look();
    while (bytes > 0 && !copying_.empty()) bytes -= copy_part(copying_.front(), bytes);
    if (!copying_.empty()) return set(after(kStepEveryNs));
    set(DiskOrigin::open_files().empty() ? kNever : after(kLookEveryNs));
  }

 private:
  void fire(uint64_t) override { work(kBytesInStep); }

  void look() {
    if (now_ns() < rests_until_ns_) return;
    int64_t count = 0;
    uint64_t spare_bytes = 0;
    DiskOrigin::open_files().visit_while([&](DiskOrigin& origin) {
      if (origin.notice_rewriting() || must_give_way(origin)) {
        origin.node().drop_copy();
      } else if (origin.node().has_whole_copy()) {
        // The writer has finished, and a spare copy will do for a machine that it has yet to reach.
        origin.sign_again_if_rewritten();
      }
      spare_bytes += origin.node().copy_bytes();
      return ++count, true;
    });
    DiskOrigin::open_files().visit_while([&](DiskOrigin& origin) {
      Node& file = origin.node();
      const bool wants_spare = !file.has_begun_copy() && deserves_spare(origin, spare_bytes);
      if (origin.rescue_link.is_linked() || (!wants_spare && !origin.is_replaced())) return true;
      if (file.has_begun_copy() || file.begin_copy() == 0) copying_.push_back(origin);
      if (wants_spare) spare_bytes += file.copy_bytes();
      return true;
    });
    if (count > kFewFiles) rests_until_ns_ = after(count * kRestPerFileNs);
  }

  // Returns how many bytes.
  static int64_t copy_part(DiskOrigin& origin, int64_t most) {
    Node& file = origin.node();
    // A twin that is handed a half-made copy need not have the file: a deployment may be under way.
    if (!origin.is_open_here()) return file.drop_copy(), 0;
    const long count = file.copy_more(most);
    if (file.has_whole_copy()) {
      origin.rescue_link.unlink();
      if (origin.is_replaced()) file.forsake_disk();
    }
    return std::max(count, 0L);
  }

  List<DiskOrigin, &DiskOrigin::rescue_link> copying_;
  int64_t rests_until_ns_ = 0;
};

Immortal<Rescuer> rescuer;
// A server that has set no timer may take its time to start: see patience_ticks().
bool has_started = false;

}  // namespace

void before_cut() {
  has_started = true;
  rescuer->work(kBytesAtCut);
}

void watch() {
  if (has_started && !rescuer->is_linked()) rescuer->set(after(kLookEveryNs));
}

}  // namespace abreast::guest::rescue
