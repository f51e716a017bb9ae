#include "guest/filesystem/image_file.h"

#include <algorithm>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"

namespace abreast::guest {
namespace {

constexpr size_t kMaxSharedFiles = 64;

std::array<Node*, kMaxSharedFiles> shared_files;

class ImageFile final : public StoredFile {
 public:
  ImageFile(Node& node, int flags) : StoredFile(flags), node_(node.hold()) {}
  ~ImageFile() override { node_.release(); }

  long read_at(MutableBytes destination, int64_t offset) override {
    return node_.contents.read(destination, offset);
  }
  long write_at(Bytes source, int64_t offset) override {
    node_.changed_ns = now_ns();
    return node_.contents.write(source, offset);
  }
  int64_t size() const override { return node_.contents.size(); }
  long resize(int64_t bytes) override {
    node_.changed_ns = now_ns();
    return node_.contents.resize(bytes);
  }
  long describe(struct stat& status) override {
    node_.describe(status);
    return 0;
  }
  Node* node() override { return &node_; }

 private:
  Node& node_;
};

long read_from_disk(const Place& place, Contents& contents) {
  MutableBytes block = machine().file_block;
  if (S_ISLNK(place.status.st_mode)) {
    long length = read_link(place, block);
    return length < 0 ? length : std::min(contents.write(block.first(length), 0), 0L);
  }
  long fd = kernel(SYS_open, place.path.for_kernel(), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (fd < 0) return fd;
  long result = 0;
  do {
    result = kernel(SYS_read, fd, block.data(), block.size());
    if (result > 0) result = contents.write(block.first(result), contents.size());
  } while (result > 0);
  kernel(SYS_close, fd);
  return result;
}

// Takes over the caller's use of `node`.
long name_node(Place& place, Node* node) {
  long result = tree::put(place.path.view(), node);
  if (result == 0) {
    place.holder = Place::kImage;
    place.node = node;
    node->describe(place.status);
  }
  node->release();
  return result;
}

bool overlaps(const Node* node, uintptr_t address, size_t bytes) {
  if (node == nullptr) return false;
  auto begin = reinterpret_cast<uintptr_t>(node->contents.mapping().data());
  return begin < address + bytes && address < begin + node->contents.mapping().size();
}

}  // namespace

long open_image_file(Node& node, int flags) { return install(new ImageFile(node, flags), flags); }

long open_report(const Place& place, int flags) {
  auto* node = new Node(place.status.st_mode);
  long result = 0;
  if (!make_up_report(place.path.view(), node->contents)) {
    result = read_from_disk(place, node->contents);
  }
  if (result == 0) result = open_image_file(*node, flags);
  node->release();
  return result;
}

long create_node(Place& place, mode_t mode) { return name_node(place, new Node(mode)); }

long copy_into_image(Place& place) {
  if (place.holder == Place::kImage) return 0;
  mode_t mode = place.status.st_mode;
  if (place.holder != Place::kDisk || (!S_ISREG(mode) && !S_ISLNK(mode))) {
    return place.is_folder() ? -EXDEV : -EPERM;
  }
  auto* node = new Node(mode);
  node->changed_ns = to_nanoseconds(place.status.st_mtim);
  long result = node->contents.resize(place.status.st_size);  // to fail before the work
  node->contents.resize(0);
  if (result == 0) result = read_from_disk(place, node->contents);
  if (result == 0) return name_node(place, node);
  node->release();
  return result;
}

long share_file(Node& node, MutableBytes mapping, size_t offset) {
  auto* unused = std::ranges::find(shared_files, nullptr);
  if (unused == shared_files.end() || !node.contents.mapping().empty()) {
    return refuse("mmap", "at most 64 files can be mapped shared, each once at a time", ENODEV);
  }
  *unused = &node.hold();
  node.contents.share(mapping, offset);
  return 0;
}

bool holds_shared_file(uintptr_t address, size_t bytes) {
  return std::ranges::any_of(shared_files,
                             [&](const Node* node) { return overlaps(node, address, bytes); });
}

long unshare_files(uintptr_t address, size_t bytes) {
  for (Node*& node : shared_files) {
    if (!overlaps(node, address, bytes)) continue;
    auto begin = reinterpret_cast<uintptr_t>(node->contents.mapping().data());
    if (begin < address || begin + node->contents.mapping().size() > address + bytes) {
      return refuse("munmap", "a shared mapping of a file can only be unmapped whole", EINVAL);
    }
    node->contents.unshare();
    std::exchange(node, nullptr)->release();
  }
  return 0;
}

}  // namespace abreast::guest
