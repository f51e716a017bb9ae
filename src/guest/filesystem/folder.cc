#include "guest/filesystem/folder.h"

#include <dirent.h>

#include <utility>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/files/descriptors.h"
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
  explicit Folder(const Place& place)
      : StoredFile(O_RDONLY), path_(place.path.view()), status_(place.status) {}
  ~Folder() override { forget(); }

  long list(MutableBytes room) override {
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

  long describe(struct stat& status) override {
    status = status_;
    return 0;
  }
  const KeptPath* folder_path() const override { return &path_; }

  long gather() {
    forget();
    if (tree::find(path_.view()) == nullptr) {
      if (long failure = gather_from_disk()) return failure;
    }
    for (Entry* entry = nullptr; (entry = tree::next_inside(path_.view(), entry)) != nullptr;) {
      std::string_view path = entry->path.view();
      if (entry->node == nullptr || folder_of(path) != path_.view()) continue;
      items_.insert(*new Item(name_of(path), entry->node->number, IFTODT(entry->node->mode)));
    }
    for (const char* dots : {".", ".."}) items_.insert(*new Item(dots, status_.st_ino, DT_DIR));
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

  long gather_from_disk() {
    long fd = kernel(SYS_open, path_.for_kernel(), O_RDONLY | O_DIRECTORY);
    if (fd < 0) return fd;
    MutableBytes block = machine().file_block;
    long count = 0;
    while ((count = kernel(SYS_getdents64, fd, block.data(), block.size())) > 0) {
      for (long at = 0; at < count;) {
        const auto& record = *reinterpret_cast<const dirent64*>(&block[at]);
        at += record.d_reclen;
        std::string_view name = record.d_name;
        Path path;
        bool fits = path.append(path_.view()) && path.append("/") && path.append(name);
        if (name == "." || name == ".." || (fits && tree::find(path.view()) != nullptr)) continue;
        items_.insert(*new Item(name, record.d_ino, record.d_type));
      }
    }
    kernel(SYS_close, fd);
    return count;
  }

  KeptPath path_;
  struct stat status_;
  Items items_;
  Items::iterator next_;
  int64_t next_position_ = 0;
};

}  // namespace

long open_folder(const Place& place, int flags) { return install(new Folder(place), flags); }

long check_empty(const Place& folder) {
  Folder listing(folder);
  if (long failure = listing.gather()) return failure;
  return listing.has_only_dots() ? 0 : -ENOTEMPTY;
}

}  // namespace abreast::guest
