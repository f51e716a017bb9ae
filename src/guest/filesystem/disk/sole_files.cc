#include "guest/filesystem/disk/sole_files.h"

#include "guest/core/immortal.h"
#include "guest/core/timer.h"
#include "guest/filesystem/disk/backups_disk.h"
#include "guest/filesystem/disk/rescue.h"
#include "guest/filesystem/node.h"

namespace abreast::guest::sole_files {
namespace {

constexpr int64_t kAskEveryNs = 10 * kMillisecond;
constexpr int64_t kBackupComesWithinNs = 5 * kSecond;

// One that has been copied stays here, so that a backup's word can give its memory back.
Immortal<List<DiskOrigin, &DiskOrigin::sole_link>> files;

class Asker final : public Timer {
  bool keeps_house() const override { return true; }

  void fire(uint64_t) override {
    if (backups_disk::exists() && !files->empty()) ask_for(files->front());
    if (!files->empty()) set(after(any() ? kAskEveryNs : kSecond));
  }

  static void ask_for(DiskOrigin& origin) {
    const std::optional<bool> has = backups_disk::has_so_far(origin);
    if (!has) return;
    origin.sole_link.unlink();
    if (!*has) return files->push_back(origin);
    rescue::drop_outsize_copy(origin.node());
  }
};

Immortal<Asker> asker;

}  // namespace

void add(DiskOrigin& origin) {
  if (origin.sole_link.is_linked()) return;
  files->push_front(origin);
  asker->set(after(kAskEveryNs));
}

bool any() {
  return files->find([](const DiskOrigin& origin) { return !origin.node().has_whole_copy(); }) !=
         nullptr;
}

bool is_overdue(const DiskOrigin& origin) {
  return origin.sole_link.is_linked() && backups_disk::cannot_be_asked() &&
         now_ns() >= origin.unchanged_since_ns() + kBackupComesWithinNs;
}

}  // namespace abreast::guest::sole_files
