#include "guest/filesystem/folder.h"

#include <dirent.h>

#include <charconv>
#include <utility>

#include "guest/files/descriptors.h"
#include "guest/filesystem/bind_mounts.h"
#include "guest/filesystem/disk_listing.h"
#include "guest/filesystem/leftovers.h"
#include "guest/filesystem/stored_file.h"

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

class Folder final : public StoredFile {
 public:
  Folder(const Place& place, int flags)
      : StoredFile(*hold_node(place), flags), path_(place.path.view()) {}
  ~Folder() override { forget(); }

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

  long gather() {
    forget();
    if (path_.view() == "/proc/self/fd") {
      gather_descriptors();
    } else if (tree::shows_disk(path_.view())) {
      // The image's folders outlast the disk's.
      const long result = gather_from_disk();
      if (result < 0 && (result != -ENOENT || tree::find(path_.view()) == nullptr)) return result;
    }
    gather_from_tree(path_.view());
    if (Path own, other; own.append(path_.view())) {
      bind_mounts::find_other_path(own, other, [&](const Path& path) {
        const bool has_names = tree::next_inside(path.view(), nullptr) != nullptr;
        if (has_names && bind_mounts::coincide(own, path)) gather_from_tree(path.view());
        return false;
      });
    }
    for (const char* dots : {".", ".."})
      items_.insert(*new Item(dots, node().attributes().st_ino, DT_DIR));
    next_ = items_.begin();
    next_position_ = 0;
    return 0;
  }

  bool has_only_dots() const { return items_.size() == 2; }

 private:
  using Items = boost::intrusive::multiset<Item>;

  void forget() {
    items_.clear_and_dispose([](Item* item) { delete item; });
  }

  // The real ones are the runtime's.
  void gather_descriptors() {
    for (int fd = 0; fd < descriptor_ceiling(); ++fd) {
      if (find_file(fd) == nullptr) continue;
      std::array<char, 16> name;
      items_.insert(*new Item({name.data(), std::to_chars(name.begin(), name.end(), fd).ptr},
                              fd + 1, DT_LNK));
    }
  }

  void gather_from_tree(std::string_view folder) {
    for (Entry* kept = nullptr; Entry* entry = tree::next_inside(folder, kept);) {
      std::string_view path = entry->path.view();
      const bool is_here = folder_of(path) == folder;
      if (Path own;
          is_here && entry->original && own.append(path) && tree::find_current(own) == nullptr)
        continue;
      kept = entry;
      if (!is_here) continue;
      auto item = std::make_unique<Item>(name_of(path), 0, DT_UNKNOWN);
      // It may have been found on the disk, by another of the folder's paths.
      items_.erase_and_dispose(*item, [](Item* found) { delete found; });
      if (entry->node == nullptr) continue;
      item->number = entry->node->attributes().st_ino;
      item->type = IFTODT(entry->node->attributes().st_mode);
      items_.insert(*item.release());
    }
  }

  long gather_from_disk() {
    return list_disk(path_.view(), [&](const Path& path, const dirent64& record) {
      if (!path.view().empty() && (tree::find_current(path) != nullptr || leftovers::include(path)))
        return true;
      items_.insert(*new Item(record.d_name, record.d_ino, record.d_type));
      return true;
    });
  }

  FolderPath path_;
  Items items_;
  Items::iterator next_;
  int64_t next_position_ = 0;
};

}  // namespace

long open_folder(const Place& place, int flags) { return install(new Folder(place, flags), flags); }

long check_empty(const Place& folder) {
  Folder listing(folder, O_RDONLY);
  if (long failure = listing.gather()) return failure;
  return listing.has_only_dots() ? 0 : -ENOTEMPTY;
}

}  // namespace abreast::guest
