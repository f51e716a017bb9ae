#include "guest/filesystem/folder.h"

#include <dirent.h>

#include <charconv>
#include <utility>

#include "guest/core/machine.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/filesystem/bind_mounts.h"
#include "guest/filesystem/disk_listing.h"
#include "guest/filesystem/leftovers.h"
#include "guest/filesystem/stored_file.h"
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

// Finds what a folder has. As on Linux, a name that comes or goes meanwhile may be among that or
// not.
class Listing {
 public:
  // With `may_pause` it is a LongCall.
  Listing(std::string_view folder, bool may_pause) : folder_(folder), may_pause_(may_pause) {}
  ~Listing() { forget(items); }

  long gather() {
    if (folder_.view() == "/proc/self/fd") {
      gather_descriptors();
    } else if (tree::shows_disk(folder_.view())) {
      // The image's folders outlast the disk's.
      const long result = gather_from_disk();
      if (result < 0 && (result != -ENOENT || tree::find(folder_.view()) == nullptr)) return result;
    }
    gather_from_tree(folder_.view(), may_pause_);
    gather_from_other_paths();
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

  // Like the next two it is not inlined, since a call's stack is small.
  __attribute__((noinline)) void gather_from_other_paths() {
    if (Path own, other; own.append(folder_.view())) {
      bind_mounts::find_other_path(own, other, [&](const Path& path) {
        const bool has_names = tree::next_inside(path.view(), nullptr) != nullptr;
        if (has_names && bind_mounts::coincide(own, path)) gather_from_tree(path.view(), false);
        return false;
      });
    }
  }

  __attribute__((noinline)) void gather_from_tree(std::string_view folder, bool may_pause) {
    Path path;
    for (Entry* entry = tree::next_inside(folder, nullptr); entry != nullptr;
         entry = tree::next_after(folder, path.view())) {
      path.cut_to(0);
      if (!path.append(entry->path.view())) return;
      if (folder_of(path.view()) == folder)
        take(entry->original ? tree::find_current(path) : entry);
      if (may_pause) call_.count_written(kBytesLikeAName);
    }
  }

  void take(const Entry* entry) {
    if (entry == nullptr) return;
    auto item = std::make_unique<Item>(name_of(entry->path.view()), 0, DT_UNKNOWN);
    // It may have been found on the disk, by another of the folder's paths or before a pause.
    items.erase_and_dispose(*item, [](Item* found) { delete found; });
    if (entry->node == nullptr) return;
    item->number = entry->node->attributes().st_ino;
    item->type = IFTODT(entry->node->attributes().st_mode);
    items.insert(*item.release());
  }

  __attribute__((noinline)) long gather_from_disk() {
    Path room;
    int64_t position = 0;
    for (long fd = -1;;) {
      if (fd < 0) fd = kernel(SYS_open, folder_.for_kernel(), O_RDONLY | O_DIRECTORY);
      if (fd < 0) return fd;
      if (position != 0) kernel(SYS_lseek, fd, position, SEEK_SET);
      int64_t left = kNamesInStep;
      const long result =
          list_open_folder(fd, folder_.view(), room, [&](const Path& path, const dirent64& record) {
            position = record.d_off;
            if (path.view().empty() ||
                (tree::find_current(path) == nullptr && !leftovers::include(path)))
              take(record);
            return !may_pause_ || --left > 0;
          });
      if (left > 0) return kernel(SYS_close, fd), result;
      const int64_t guest = leftovers::this_guest();
      fd = pause_with(fd);
      if (guest == leftovers::this_guest()) continue;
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
    const int64_t guest = leftovers::this_guest();
    if (machine().listed_fd != 0) kernel(SYS_close, machine().listed_fd);
    machine().listed_fd = static_cast<int>(fd);
    machine().listing_step = step;
    call_.count_written(LongCall::kStepBytes);
    const bool is_kept = machine().listed_fd != 0 && machine().listing_step == step &&
                         guest == leftovers::this_guest();
    return is_kept ? std::exchange(machine().listed_fd, 0) : -1;
  }

  const KeptPath folder_;
  const bool may_pause_;
  LongCall call_{8 * LongCall::kStepBytes};
};

class Folder final : public StoredFile {
 public:
  Folder(const Place& place, int flags)
      : StoredFile(*hold_node(place), flags), path_(place.path.view()) {}
  ~Folder() override { forget(items_); }

  long list(MutableBytes room) override {
    if (!may_read()) return -EBADF;
    if (path_.is_removed()) return -ENOENT;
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

  const FolderPath* folder_path() const override { return &path_; }

 private:
  long gather() {
    keep_until_call_ends(*this);
    // Again if it is renamed meanwhile, and then without a pause, or that might never end.
    for (const bool may_pause : {true, false}) {
      const uint64_t moves = path_.moves();
      Listing listing(path_.view(), may_pause);
      const long result = listing.gather();
      if (path_.is_removed()) return -ENOENT;
      if (path_.moves() != moves) continue;
      if (result < 0) return result;
      items_.swap(listing.items);
      break;
    }
    for (const char* dots : {".", ".."})
      items_.insert(*new Item(dots, node().attributes().st_ino, DT_DIR));
    next_ = items_.begin();
    next_position_ = 0;
    return 0;
  }

  FolderPath path_;
  Items items_;
  Items::iterator next_;
  int64_t next_position_ = 0;
};

}  // namespace

long open_folder(const Place& place, int flags) { return install(new Folder(place, flags), flags); }

long check_empty(const Place& folder) {
  Listing listing(folder.path.view(), false);
  if (long failure = listing.gather()) return failure;
  return listing.items.empty() ? 0 : -ENOTEMPTY;
}

}  // namespace abreast::guest
