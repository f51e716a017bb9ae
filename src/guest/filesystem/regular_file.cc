#include "guest/filesystem/regular_file.h"

#include <elf.h>
#include <sys/auxv.h>

#include <algorithm>
#include <utility>

#include "guest/core/code_copies.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/memory_use.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/backups_disk.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/rescue.h"
#include "guest/filesystem/stored_file.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

class RegularFile final : public StoredFile {
 public:
  using StoredFile::StoredFile;

  long read_at(MutableBytes destination, int64_t offset) override {
    return node().read(destination, offset);
  }
  long write_at(Bytes source, int64_t offset) override { return node().write(source, offset); }
  int64_t size() const override { return node().size(); }
  long resize(int64_t bytes) override { return node().resize(bytes); }
  long allocate(int64_t offset, int64_t end) override { return node().allocate(offset, end); }
  size_t unread_bytes() const override { return size() - std::min(position_, size()); }
};

// Some have no end, and the copy of a report counts against no limit.
constexpr int64_t kMaxReportBytes = 64 << 20;

long read_report(const Place& place, Node& copy) {
  MutableBytes block = machine().file_block;
  long fd = kernel(SYS_open, place.path.for_kernel(), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (fd < 0) return fd;
  const std::string_view path = place.path.view();
  const bool is_map = path.starts_with("/proc/self/") && path.ends_with("maps");
  long result = 0;
  do {
    result = kernel(SYS_read, fd, block.data(), block.size());
    if (result > 0 && is_map)
      result = static_cast<long>(restore_paths_of_copies(block.first(result)));
    if (result > 0) result = copy.write(block.first(result), copy.size());
  } while (result > 0 && copy.size() <= kMaxReportBytes);
  kernel(SYS_close, fd);
  return result > 0 ? refuse("open", "a file in /proc or /sys can't exceed 64 MiB", EFBIG) : result;
}

// A guest that was started from copies runs one that names another loader: see io/launch/loading.h.
// Its memory has the true name.
void restore_loaders_name(Node& program) {
  const std::span segments(reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR)),
                           getauxval(AT_PHNUM));
  const auto table = std::ranges::find(segments, PT_PHDR, &Elf64_Phdr::p_type);
  const auto name = std::ranges::find(segments, PT_INTERP, &Elf64_Phdr::p_type);
  if (table == segments.end() || name == segments.end()) return;
  const uintptr_t address = getauxval(AT_PHDR) - table->p_vaddr + name->p_vaddr;
  program.write({reinterpret_cast<const uint8_t*>(address), name->p_filesz}, name->p_offset);
}

// The node of the regular file that the disk has at `place`, ready to be read.
long hold_disk_file(const Place& place, HeldNode& node) {
  struct stat status {};
  Digest key{};
  long result = DiskOrigin::sign(place.path.for_kernel(), status, key);
  if (result < 0) return result;
  node.reset(place.node != nullptr ? &place.node->hold()
                                   : new Node(place.path.view(), status, &key));
  node->refresh(status);
  return 0;
}

// A server with one thread answers nobody while it waits, which is about 0.1 s for so much. A
// larger file gets the tags that this machine has of it, and the rest in the background: see
// rescue.h.
constexpr int64_t kMaxBytesTaggedAhead = 64 << 20;
constexpr int64_t kBytesTaggedOfLarger = 4 << 20;

// Works in steps for as long as `step` says that it has done something.
template <typename Step>
HeldNode prepare(const Place& place, bool twin_copies_too, Step step) {
  HeldNode node;
  if (hold_disk_file(place, node) != 0) return nullptr;
  const inner_waits::PausedCall paused;
  node->origin().count_open(1);
  for (LongCall call; node->is_on_disk();) {
    const int64_t bytes = step(*node);
    if (bytes <= 0) break;
    const bool copies = node->has_begun_copy();
    node->pausing_copiers += copies;
    copies ? call.count_written(bytes, twin_copies_too) : void(call.count(bytes));
    node->pausing_copiers -= copies;
    node->look_at_disk();
  }
  if (node->is_on_disk()) node->origin().count_open(-1);
  return node;
}

bool is_file_on_disk(const Place& place) {
  return place.holder == Place::kDisk && S_ISREG(place.status.st_mode) &&
         !is_report(place.path.view());
}

bool is_large_on_disk(const Place& place) {
  return is_file_on_disk(place) && DiskOrigin::is_large(place.status.st_size);
}

// Sees to it that the backup could read a file before the server can: the backup has its own copy
// open, or the image has a spare one, or the backup has left. A takeover until then finds the
// server still in its `open`, which gives it what that machine has.
class Safekeeping {
 public:
  static bool is_needed(int64_t size) {
    return backups_disk::exists() && !rescue::comes_by_next_cut(size);
  }

  // Says for how many bytes it has worked, which is 0 in the end.
  int64_t step(Node& file) {
    const DiskOrigin& origin = file.origin();
    if (!backups_disk::exists() || file.has_whole_copy() || !origin.is_open_here()) return 0;
    if (last_chance_at_ns_ == 0) last_chance_at_ns_ = after(kDeploymentTakesNs);
    // Each rewriting drops the copy, and its writer may never rest.
    copy_has_failed_ |= has_copied_ && !file.has_begun_copy() && now_ns() >= last_chance_at_ns_;
    const bool has_room =
        !copy_has_failed_ && (file.has_begun_copy() || rescue::has_room_for(file.size()));
    // Small files may differ by design, as /etc/hosts does, and are not worth a question.
    if (has_room && (backup_lacks_it_ || rescue::is_cheap(file.size()))) return copy(file);
    if (backup_lacks_it_ && now_ns() >= last_chance_at_ns_ + kLeavingTakesNs) {
      // The backup stays, and may yet take over. So the copy takes memory that the server has left.
      has_failed_ = copy_has_failed_ || !has_memory_for(Contents::spare_bytes() + file.size());
      return has_failed_ ? 0 : copy(file);
    }
    if (std::exchange(backup_lacks_it_, false)) return pause_call_for(kLookAgainAfterNs), 1;
    const auto has = backups_disk::has(origin, !has_room && now_ns() >= last_chance_at_ns_);
    backup_lacks_it_ = has == false;
    return has == true ? 0 : 1;
  }

  bool has_failed() const { return has_failed_; }

 private:
  // Without room for a copy, a deployment has so long to reach the backup too.
  static constexpr int64_t kDeploymentTakesNs = 500 * kMillisecond;
  // Without the arbiter the backup can't leave at all, and the server must not wait for that.
  static constexpr int64_t kLeavingTakesNs = kSecond;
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
  bool has_failed_ = false;
};

long copy_link(Place& place) {
  std::array<uint8_t, PATH_MAX> target;
  long length = read_link(place, target);
  if (length < 0) return length;
  HeldNode link(new Node(place.status.st_mode));
  if (long result = link->write({target.data(), size_t(length)}, 0); result < 0) return result;
  link->attributes() = place.status;
  return give_name(place, link.get());
}

}  // namespace

long open_regular_file(Node& node, int flags) {
  return install(new RegularFile(node, flags), flags);
}

long read_ahead(const Place& place, HeldNode& prepared) {
  const int64_t size = place.status.st_size;
  if (!is_file_on_disk(place) || !(DiskOrigin::is_large(size) || Safekeeping::is_needed(size)))
    return prepared.reset(), 0;
  int64_t left = size <= kMaxBytesTaggedAhead ? INT64_MAX : kBytesTaggedOfLarger;
  Safekeeping safekeeping;
  // This copies much only of what the backup lacks.
  prepared = prepare(place, false, [&](Node& file) {
    const int64_t tagged = left > 0 ? file.origin().tag_more() : 0;
    left = tagged > 0 ? left - tagged : 0;
    return tagged > 0 ? tagged : safekeeping.step(file);
  });
  if (!safekeeping.has_failed()) return 0;
  return refuse("open", "a backup that can't leave lacks the file, and a copy has no room", ENOMEM);
}

// A copy that is dropped meanwhile is not begun again, or the call might never end.
HeldNode copy_ahead(const Place& place) {
  if (!is_large_on_disk(place)) return nullptr;
  return prepare(place, true, [is_first = true](Node& file) mutable -> int64_t {
    if (std::exchange(is_first, false) && (!file.has_begun_copy() || file.has_doubtful_copy()))
      file.begin_copy(Node::Copy::kToBeTheFile);
    const bool goes_on = file.has_begun_copy() && file.origin().is_open_here();
    return goes_on ? file.copy_more(LongCall::kStepBytes) : 0;
  });
}

long open_disk_file(const Place& place, int flags) {
  HeldNode node;
  if (long failure = hold_disk_file(place, node)) return failure;
  rescue::watch();
  return open_regular_file(*node, flags);
}

long open_report(const Place& place, int flags) {
  HeldNode copy(new Node(place.status.st_mode));
  copy->exempt_from_limit();
  if (!make_up_report(place.path.view(), *copy)) {
    if (long failure = read_report(place, *copy)) return failure;
    if (place.path.view() == "/proc/self/exe") restore_loaders_name(*copy);
  }
  return open_regular_file(*copy, flags);
}

long create_node(Place& place, mode_t mode) {
  if (long failure = give_name(place, HeldNode(new Node(mode)).get())) return failure;
  note_change_of_folder(place);
  return 0;
}

long copy_into_image(Place& place, bool emptied) {
  if (place.is_folder() && (place.node == nullptr || tree::shows_disk(place.path.view()))) {
    return refuse("rename", "a folder that is on the disk can't be renamed", EXDEV);
  }
  if (place.holder == Place::kImage) return 0;
  if (place.holder == Place::kDisk && S_ISLNK(place.status.st_mode)) return copy_link(place);
  if (place.holder != Place::kDisk || !S_ISREG(place.status.st_mode)) {
    return refuse("link or chmod", "a log, a device or a named pipe can't be changed", EPERM);
  }
  HeldNode node;
  if (emptied) {
    // The guest's user need not be able to read it. But its other links know it by its signature.
    if (place.status.st_nlink < 2 || hold_disk_file(place, node) != 0) node = hold_node(place);
  } else if (long failure = hold_disk_file(place, node)) {
    return failure;
  }
  if (long failure = tree::check_room()) return failure;
  if (long failure = node->copy_into_image(emptied)) return failure;
  place.node = node.get();
  return give_name(place, node.get());
}

}  // namespace abreast::guest
