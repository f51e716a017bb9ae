#include "guest/filesystem/folder.h"

#include <dirent.h>

#include <charconv>
#include <utility>

#include "guest/core/machine.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/disk/listing.h"
#include "guest/filesystem/stored_file.h"
#include "guest/filesystem/tree.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

struct Item : boost::intrusive::set_base_hook<>, heap::Allocated {
  Item(std::string_view text, uint64_t inode, uint8_t file_type)
      : name(text), number(inode), type(file_type) {}
  bool operator<(const Item& other) const { return name.view() < other.name.view(); }

  KeptPath name;
  uint64_t number;
  uint8_t type;
};

using Items = boost::intrusive::multiset<Item>;

// Looking at a name takes about as long as copying so many bytes, and keeps fewer.
constexpr int64_t kBytesLikeAName = 256;
constexpr int64_t kNamesInStep = LongCall::kStepBytes / kBytesLikeAName;

uint64_t listing_steps = 0;

void forget(Items& items) {
  items.clear_and_dispose([](Item* item) { delete item; });
}

// Finds what a folder has, as a LongCall. As on Linux, a name that comes or goes meanwhile may be
// among that or not.
class Listing {
 public:
  explicit Listing(Node& folder) : folder_(folder) {}
  ~Listing() { forget(items); }

  long gather() {
    if (folder_.is_on_disk() && folder_.origin().path().view() == "/proc/self/fd") {
      gather_descriptors();
    } else if (folder_.is_on_disk()) {
      // A folder that leads to something in the image outlasts the disk's.
      const long result = gather_from_disk(folder_.origin().path());
      if (result < 0 && (result != -ENOENT || folder_.entries.empty())) return result;
    }
    gather_from_tree();
    return 0;
  }

  Items items;

 private:
  // The real ones are the runtime's.
  void gather_descriptors() {
    for (int fd = 0; fd < descriptor_ceiling(); ++fd) {
      if (find_file(fd) == nullptr) continue;
      std::array<char, 16> name;
      items.insert(*new Item({name.data(), std::to_chars(name.begin(), name.end(), fd).ptr}, fd + 1,
                             DT_LNK));
    }
  }

  void gather_from_tree() {
    for (const Entry* entry = tree::next_after(folder_, ""); entry != nullptr;) {
      auto* item = new Item(entry->name.view(), entry->node.number(),
                            IFTODT(entry->node.attributes().st_mode));
      items.erase_and_dispose(*item, [](Item* on_disk) { delete on_disk; });
      items.insert(*item);
      call_.count_written(kBytesLikeAName);
      entry = tree::next_after(folder_, item->name.view());
    }
  }

  long gather_from_disk(const KeptPath& folder) {
    int64_t position = 0;
    for (long fd = -1;;) {
      if (fd < 0) fd = kernel(SYS_open, folder.for_kernel(), O_RDONLY | O_DIRECTORY);
      if (fd < 0) return fd;
      if (const long moved = position != 0 ? kernel(SYS_lseek, fd, position, SEEK_SET) : 0;
          moved < 0)
        return kernel(SYS_close, fd), moved;
      int64_t left = kNamesInStep;
      const long result =
          disk::list(fd, folder.view(), [&](const Path& path, const dirent64& record) {
            position = record.d_off;
            if (!claims::hides(path.view())) take(record);
            return --left > 0;
          });
      if (left > 0) return kernel(SYS_close, fd), result;
      const int64_t guest = machine().started_at_ns;
      fd = pause_with(fd);
      if (guest == machine().started_at_ns) continue;
      forget(items);  // they are another disk's
      position = 0;
    }
  }

  void take(const dirent64& record) {
    auto item = std::make_unique<Item>(record.d_name, record.d_ino, record.d_type);
    if (items.find(*item) == items.end()) items.insert(*item.release());
  }

  // The image may be replaced meanwhile, so the machine keeps the descriptor. Gives that back, or
  // -1 if it is no longer this listing's.
  long pause_with(long fd) {
    const uint64_t step = ++listing_steps;
    const int64_t guest = machine().started_at_ns;
    if (machine().listed_fd != 0) kernel(SYS_close, machine().listed_fd);
    machine().listed_fd = static_cast<int>(fd);
    machine().listing_step = step;
    call_.count_written(LongCall::kStepBytes);
    const bool is_kept = machine().listed_fd != 0 && machine().listing_step == step &&
                         guest == machine().started_at_ns;
    return is_kept ? std::exchange(machine().listed_fd, 0) : -1;
  }

  Node& folder_;
  LongCall call_{8 * LongCall::kStepBytes};
};

class Folder final : public StoredFile {
 public:
  using StoredFile::StoredFile;
  ~Folder() override { forget(items_); }

  long list(MutableBytes room) override {
    if (!may_read()) return -EBADF;
    if (tree::is_removed(node())) return -ENOENT;
    if (position_ == 0 || items_.empty()) {
      if (long failure = gather()) return failure;
    }
    if (position_ != next_position_) {
      next_position_ = std::min<int64_t>(position_, items_.size());
      next_ = std::next(items_.begin(), next_position_);
    }
    size_t used = 0;
    for (; next_ != items_.end(); ++next_) {
      std::string_view name = next_->name.view();
      size_t length = offsetof(dirent64, d_name) + name.size() + 1;
      size_t padded = (length + alignof(dirent64) - 1) & -alignof(dirent64);
      if (used + padded > room.size()) return used > 0 ? used : -EINVAL;
      position_ = ++next_position_;
      dirent64 record{next_->number, position_, static_cast<uint16_t>(padded), next_->type, {}};
      name.copy(record.d_name, name.size());
      std::memcpy(&room[std::exchange(used, used + padded)], &record, padded);
    }
    return used;
  }

 private:
  long gather() {
    keep_until_call_ends(*this);
    Listing listing(node());
    if (long failure = listing.gather()) return failure;
    items_.swap(listing.items);
    const Node* parent = tree::parent_of(node());
    items_.insert(*new Item(".", node().number(), DT_DIR));
    items_.insert(*new Item("..", (parent != nullptr ? *parent : node()).number(), DT_DIR));
    next_ = items_.begin();
    next_position_ = 0;
    return 0;
  }

  Items items_;
  Items::iterator next_;
  int64_t next_position_ = 0;
};

}  // namespace

long open_folder(Node& folder, int flags) { return install(new Folder(folder, flags), flags); }

}  // namespace abreast::guest
