#include "guest/filesystem/regular_file.h"

#include <algorithm>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/rescue.h"
#include "guest/filesystem/stored_file.h"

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
  long result = 0;
  do {
    result = kernel(SYS_read, fd, block.data(), block.size());
    if (result > 0) result = copy.write(block.first(result), copy.size());
  } while (result > 0 && copy.size() <= kMaxReportBytes);
  kernel(SYS_close, fd);
  return result > 0 ? refuse("open", "a file in /proc or /sys can't exceed 64 MiB", EFBIG) : result;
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
  }
  return open_regular_file(*copy, flags);
}

long create_node(Place& place, mode_t mode) {
  if (long failure = give_name(place, HeldNode(new Node(mode)).get())) return failure;
  note_change_of_folder(place);
  return 0;
}

long copy_into_image(Place& place, bool emptied) {
  if (place.is_folder() && (place.node == nullptr || place.node->is_on_disk())) {
    return refuse("rename", "a folder that is on the disk can't be renamed", EXDEV);
  }
  if (place.holder == Place::kImage) return 0;
  if (place.holder == Place::kDisk && S_ISLNK(place.status.st_mode)) return copy_link(place);
  if (place.holder != Place::kDisk || !S_ISREG(place.status.st_mode)) {
    return refuse("link or chmod", "a log, a device or a named pipe can't be changed", EPERM);
  }
  HeldNode node;
  if (emptied) {
    node = hold_node(place);  // the guest's user need not be able to read it
  } else if (long failure = hold_disk_file(place, node)) {
    return failure;
  }
  if (long failure = tree::check_room()) return failure;
  if (long failure = node->copy_into_image(emptied)) return failure;
  place.node = node.get();
  return give_name(place, node.get());
}

}  // namespace abreast::guest
