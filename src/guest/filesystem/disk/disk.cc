#include "guest/filesystem/disk/disk.h"

#include <algorithm>
#include <utility>

#include "guest/core/identity.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/setbacks.h"
#include "guest/core/timer.h"
#include "guest/filesystem/disk/backups_disk.h"
#include "guest/filesystem/disk/rescue.h"
#include "guest/filesystem/disk/sole_files.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/long_call.h"

namespace abreast::guest::disk {
namespace {

// A server with one thread answers nobody while it waits, which is about 0.1 s for so much. A
// larger file gets the tags that this machine has of it, and the rest in the background: see
// rescue.h.
constexpr int64_t kMaxBytesTaggedAhead = 64 << 20;
constexpr int64_t kBytesTaggedOfLarger = 4 << 20;

// Sees to it that a second machine could read a file before the server can: the backup has its own
// copy open, or the image has a whole one. If neither can be had, the file is refused. A takeover
// until then finds the server still in its `open`, which gives it what that machine has.
// See journal/a-lone-primary-copies-what-it-opens.md.
class Safekeeping {
 public:
  enum class Outcome { kSafe, kSole, kRefused };

  static bool is_needed(int64_t size) {
    return (backups_disk::exists() || backups_disk::cannot_be_asked()) &&
           !rescue::comes_by_next_cut(size);
  }

  // Says for how many bytes it has worked, which is 0 in the end.
  int64_t step(Node& file) {
    const DiskOrigin& origin = file.origin();
    const bool is_alone = backups_disk::cannot_be_asked();
    if (file.has_whole_copy() || !origin.is_open_here() || !(is_alone || backups_disk::exists()))
      return 0;
    if (last_chance_at_ns_ == 0) last_chance_at_ns_ = after(kDeploymentTakesNs);
    const bool is_late = now_ns() >= last_chance_at_ns_;
    // Each rewriting drops the copy, and its writer may never rest.
    copy_has_failed_ |= has_copied_ && !file.has_begun_copy() && is_late;
    const bool is_outsize = !rescue::would_have_room_alone(file.size());
    // Two disks have it, which is all that such a file ever has once a backup has left.
    if (is_alone && is_outsize && backups_disk::has_had(origin)) return 0;
    const bool awaits_first_backup = is_alone && !backups_disk::has_ever_existed();
    if (awaits_first_backup && is_outsize) return outcome_ = Outcome::kSole, 0;

    const bool is_only_here = is_alone || backup_lacks_it_;
    if (!copy_has_failed_) {
      // Small files may differ by design, as /etc/hosts does, and are not worth a question.
      if ((is_only_here || rescue::is_cheap(file.size())) &&
          (file.has_begun_copy() || rescue::has_room_for(file.size())))
        return copy(file);
      if (is_only_here && (is_late || (is_alone && !is_outsize)) && rescue::fits_in_memory(file))
        return copy(file);
    }
    if (awaits_first_backup) return outcome_ = Outcome::kSole, 0;
    if (is_only_here && now_ns() >= last_chance_at_ns_ + (is_alone ? kJoinTakesNs : 0))
      return outcome_ = Outcome::kRefused, 0;
    backup_lacks_it_ = false;
    if (is_only_here) return pause_call_for(kLookAgainAfterNs), 1;
    const std::optional<bool> has = backups_disk::has(origin);
    backup_lacks_it_ = has == false;
    if (has == true && has_copied_) rescue::drop_outsize_copy(file);
    return has == true ? 0 : 1;
  }

  Outcome outcome() const { return outcome_; }

 private:
  // Without room for a copy, a deployment has so long to reach the backup too.
  static constexpr int64_t kDeploymentTakesNs = 500 * kMillisecond;
  // And a warm spare so much longer, to become the backup.
  static constexpr int64_t kJoinTakesNs = kSecond;
  static constexpr int64_t kLookAgainAfterNs = 20 * kMillisecond;

  int64_t copy(Node& file) {
    has_copied_ = true;
    long copied = file.has_begun_copy() ? 0 : file.begin_copy(Node::Copy::kSpare);
    if (copied == 0) copied = file.copy_more(LongCall::kStepBytes);
    copy_has_failed_ = copied < 0;
    return file.has_whole_copy() ? 0 : std::max(copied, 1L);
  }

  int64_t last_chance_at_ns_ = 0;  // until the first step
  bool backup_lacks_it_ = false;
  bool has_copied_ = false;
  bool copy_has_failed_ = false;
  Outcome outcome_ = Outcome::kSafe;
};

// Holds the latest files that had to be copied unasked open for a while, and so their copies. Or a
// server that opens a file for each request would wait each time.
class LateCloser final : public Timer {
 public:
  void keep(Node& file) {
    auto* place = std::ranges::find(kept_, &file, [](const Kept& kept) { return kept.file.get(); });
    if (place == kept_.end()) {
      place = std::ranges::min_element(kept_, {}, &Kept::until_ns);
      close(*place);
      place->file.reset(&file.hold());
      file.origin().count_open(1);
    }
    place->until_ns = after(kKeptForNs);
    if (!is_linked()) set(place->until_ns);
  }

 private:
  static constexpr int64_t kKeptForNs = 10 * kSecond;

  struct Kept {
    HeldNode file;
    int64_t until_ns = 0;
  };

  static void close(Kept& kept) {
    if (Node* file = kept.file.get(); file != nullptr && file->is_on_disk()) {
      file->origin().count_open(-1);
      if (!file->origin().open_link.is_linked()) file->drop_copy();
    }
    kept = {};
  }
  bool keeps_house() const override { return true; }
  void fire(uint64_t) override {
    int64_t next_ns = kNever;
    for (Kept& kept : kept_) {
      if (now_ns() >= kept.until_ns) close(kept);
      if (kept.file != nullptr) next_ns = std::min(next_ns, kept.until_ns);
    }
    set(next_ns);
  }

  std::array<Kept, 16> kept_;
};

Immortal<LateCloser> late_closer;

long hold(const Path& path, Node* known, HeldNode& node) {
  struct stat status {};
  Digest key{};
  long result = DiskOrigin::sign(path.for_kernel(), status, key);
  if (result < 0) return result;
  node.reset(known != nullptr ? &known->hold() : new Node(path.view(), status, &key));
  node->refresh(status);
  return 0;
}

}  // namespace

long look(const Path& path, bool follow, struct stat& status) {
  if (long failure = kernel(follow ? SYS_stat : SYS_lstat, path.for_kernel(), &status))
    return failure;
  translate_owner(status);
  return 0;
}

Node* find_node(const Path& path, struct stat& status) {
  Node* node = DiskOrigin::find_node(path, status);
  if (node == nullptr) return DiskNumber::choose(path.for_kernel(), status), nullptr;
  node->refresh(status);
  node->describe(status);
  return node;
}

long read_link(const Path& path, MutableBytes target) {
  // The kernel's stores would not be trapped, where the runtime needs that.
  const MutableBytes block = machine().file_block;
  const long length =
      kernel(SYS_readlink, path.for_kernel(), block.data(), std::min(block.size(), target.size()));
  if (length > 0) std::memcpy(target.data(), block.data(), length);
  return length;
}

long check_access(const Path& path, int wanted) {
  return kernel(SYS_access, path.for_kernel(), wanted);
}

void take_later_time(const char* folder, struct stat& status) {
  struct stat on_disk {};
  if (kernel(SYS_lstat, folder, &on_disk) == 0 &&
      to_nanoseconds(on_disk.st_mtim) > to_nanoseconds(status.st_ctim)) {
    status.st_mtim = status.st_ctim = on_disk.st_mtim;
  }
}

long open(const Path& path, Node* known, HeldNode& node) {
  const long result = hold(path, known, node);
  // A file that has gone since it was looked at counts as a look, which the twin's may be.
  setbacks::note(result == -ENOENT ? setbacks::Use::kLook : setbacks::Use::kOpen, path.view(),
                 result);
  if (result != 0) return result;
  if (node->is_on_disk())
    setbacks::note_contents(Reader(node->origin().key()).take<uint64_t>().value_or(0));
  rescue::watch();
  return 0;
}

long read_ahead(const Path& path, Node* known, int64_t size, HeldNode& prepared) {
  const bool takes_long = DiskOrigin::is_large(size) || Safekeeping::is_needed(size);
  if (!takes_long || hold(path, known, prepared) != 0) return prepared.reset(), 0;
  Node& file = *prepared;
  const inner_waits::PausedCall paused;
  int64_t left = size <= kMaxBytesTaggedAhead ? INT64_MAX : kBytesTaggedOfLarger;
  Safekeeping safekeeping;
  file.origin().count_open(1);
  for (LongCall call; file.is_on_disk(); file.look_at_disk()) {
    const int64_t tagged = left > 0 ? file.origin().tag_more() : 0;
    left = tagged > 0 ? left - tagged : 0;
    const int64_t bytes = tagged > 0 ? tagged : safekeeping.step(file);
    if (bytes <= 0) break;
    // Much is copied only of what the backup lacks, so the twin can't write the same.
    const bool copies = file.has_begun_copy();
    file.pausing_copiers += copies;
    copies ? call.count_written(bytes, false) : void(call.count(bytes));
    file.pausing_copiers -= copies;
  }
  // A server that is starting reads most files only once.
  if (backups_disk::cannot_be_asked() && cuts().go_on && file.is_on_disk() &&
      file.has_whole_copy() && !rescue::is_cheap(size)) {
    late_closer->keep(file);
  }
  if (file.is_on_disk()) file.origin().count_open(-1);
  if (safekeeping.outcome() == Safekeeping::Outcome::kSole) sole_files::add(file.origin());
  if (safekeeping.outcome() != Safekeeping::Outcome::kRefused) return 0;
  return refuse("open", "no backup has the file, and the image can't hold a copy", ENOMEM);
}

}  // namespace abreast::guest::disk
