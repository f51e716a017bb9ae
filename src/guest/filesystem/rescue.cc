#include "guest/filesystem/rescue.h"

#include "guest/core/immortal.h"
#include "guest/core/timer.h"
#include "guest/filesystem/node.h"

namespace abreast::guest::rescue {
namespace {

// A lone replica has no cuts, and should be ready for a joiner's first.
constexpr int64_t kLookEveryNs = kSecond;
// So many files are looked at before every cut. More take at most a twentieth of the guest's time.
constexpr int64_t kFewFiles = 64;
constexpr int64_t kRestPerFileNs = 50'000;
// Each MiB takes about 2 ms.
constexpr int64_t kBytesAtCut = 16 << 20;
constexpr int64_t kBytesInStep = 256 << 10;
constexpr int64_t kStepEveryNs = 2 * kMillisecond;

class Rescuer final : public Timer {
 public:
  void work(int64_t bytes) {
    look();
    while (bytes > 0 && !replaced_.empty()) bytes -= replaced_.front().node().rescue_part(bytes);
    if (!replaced_.empty()) return set(after(kStepEveryNs));
    set(DiskOrigin::open_files().empty() ? kNever : after(kLookEveryNs));
  }

 private:
  void fire(uint64_t) override { work(kBytesInStep); }

  void look() {
    if (now_ns() < rests_until_ns_) return;
    int64_t count = 0;
    DiskOrigin::open_files().visit_while([&](DiskOrigin& origin) {
      if (!origin.rescue_link.is_linked() && origin.is_replaced() && origin.node().begin_rescue()) {
        replaced_.push_back(origin);
      }
      return ++count, true;
    });
    if (count > kFewFiles) rests_until_ns_ = after(count * kRestPerFileNs);
  }

  List<DiskOrigin, &DiskOrigin::rescue_link> replaced_;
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
