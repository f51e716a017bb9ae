// A file, folder, symbolic link or socket, apart from its names: what Linux calls an inode.
#pragma once

#include <memory>
#include <optional>

#include "guest/filesystem/contents.h"
#include "guest/filesystem/disk/disk_number.h"
#include "guest/filesystem/disk/disk_origin.h"
#include "guest/filesystem/mapping.h"
#include "guest/filesystem/range_locks.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

// A name in a folder: see tree.h.
struct Entry : boost::intrusive::set_base_hook<>, heap::Allocated {
  Entry(Node& parent, std::string_view text, Node& named)
      : folder(parent), name(text), node(named) {}

  struct Name {
    using type = std::string_view;
    std::string_view operator()(const Entry& entry) const { return entry.name.view(); }
  };

  Node& folder;
  const KeptPath name;
  Node& node;  // held
  ListLink nodes_link;
};

class Inotify;

// One of inotify's watches: see inotify.h. It doesn't hold its node.
struct Mark : heap::Allocated {
  Inotify* owner = nullptr;
  int number = 0;
  uint32_t mask = 0;
  ListLink owners_link;
  ListLink nodes_link;
};

// Every descriptor, mapping and name of one file leads to one node. That is what keeps them
// coherent.
//
// A node lasts while it has a user, such as a name in the tree.
class Node : public heap::Allocated,
             public boost::intrusive::set_base_hook<
                 boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Both start with one user, the caller. The first makes something new, in the image.
  explicit Node(mode_t type_and_permissions);
  // The second stands for one of the machine's files, and keeps its device and number for good:
  // SQLite, for one, takes a change of those for a file that was moved. See DiskOrigin for `key`.
  Node(std::string_view path, const struct stat& status, const Digest* key);
  ~Node() { delete origin_; }

  // By its st_ino, if it was made in the image and still lasts. No number is used twice.
  static Node* find(ino_t number);
  // These three let files keep their numbers in the next guest. The last does nothing if another
  // node has that number.
  static uint64_t numbers_used();
  static void skip_numbers_through(uint64_t last);
  void take_number(ino_t number);
  ino_t number() const { return attributes_.st_ino; }
  bool is_folder() const { return S_ISDIR(attributes_.st_mode); }

  Node& hold();
  void release();

  // Whether it is the machine's, and so is never changed.
  bool is_on_disk() const { return origin_ != nullptr; }
  // Only if it is on the disk.
  DiskOrigin& origin() { return *origin_; }
  // Takes note of what another program has written to it, if it is on the disk.
  void look_at_disk() {
    if (is_on_disk()) origin_->notice_rewriting();
  }

  // While it is on the disk, the image may have a copy beside that: see rescue.h. If either of
  // these two fails, the copy is dropped. The second returns how many bytes it has copied.
  enum class Copy { kSpare, kToBeTheFile };
  [[nodiscard]] long begin_copy(Copy purpose);
  [[nodiscard]] long copy_more(int64_t most);
  void drop_copy();
  // For a file that has grown. If it begins and ends as the copy does, it has probably only been
  // added to, and so is the copy. Otherwise this gives false, and the caller must drop that.
  bool add_to_copy();
  // Only reading all of it again makes sure, so until then this machine reads its disk. The second
  // does a step of that, and returns how many bytes.
  bool has_doubtful_copy() const { return checked_to_ < size() && origin_->is_followed_here(); }
  [[nodiscard]] long check_more(int64_t most);
  // The same on any machine.
  bool has_unchecked_copy() const { return checked_to_ < size(); }
  bool has_begun_copy() const { return copied_to_.has_value(); }
  bool has_whole_copy() const { return copied_to_ >= static_cast<int64_t>(contents_.size()); }
  // For a whole copy of a file that has lost its name on the disk. The copy is then the file.
  void forsake_disk();

  void count_links(int change) { links_ += change; }
  void describe(struct stat& status) const;
  // The owner, mode and times. Call note_change() after changing one.
  struct stat& attributes() {
    return attributes_;
  }
  // Takes those from the disk's `status`, since another program may have changed them.
  void refresh(const struct stat& status);
  void note_change();
  void note_write();

  int64_t size() const;
  // How much memory a mapping of that part takes at once. Holes take none.
  size_t stored_bytes(int64_t offset, size_t bytes) const;
  [[nodiscard]] long read(MutableBytes destination, int64_t offset);
  // These two are for a file in the image. The first needs its mappings to be at rest, as at a cut.
  size_t read_at_rest(MutableBytes destination, int64_t offset);
  // The first page of [offset, end) that may be no hole, or else `end`.
  int64_t next_data(int64_t offset, int64_t end);
  // Just after a takeover, read() may first have to compare much of a large file. This does a step
  // of that, for a caller that can pause in between, and says for how many bytes: 0 in the end.
  int64_t compare_more(int64_t offset, size_t bytes) const {
    return is_on_disk() && !has_whole_copy() ? origin_->compare_more(offset, bytes) : 0;
  }
  // These three need it to be in the image. They keep its mappings up to date.
  [[nodiscard]] long write(Bytes source, int64_t offset);
  [[nodiscard]] long resize(int64_t bytes);
  [[nodiscard]] long allocate(int64_t offset, int64_t end);
  void exempt_from_limit() { contents_.exempt_from_limit(); }
  Contents& contents() { return contents_; }  // only to hand them over

  Mappings& mappings() { return mappings_; }
  bool is_mapped() const { return !mappings_.empty(); }
  // Brings a mapping up to date, as far as the file goes.
  [[nodiscard]] long fill(const Mapping& mapping);
  // Takes in what the server has stored through a mapping, before that stops being writable.
  // The first may pause, if it is part of a SoleCall.
  void take_back(const Mapping& mapping);
  bool take_back(Bytes page, int64_t offset);  // says whether it had changed

  // These two are a folder's, and only tree.cc changes them.
  boost::intrusive::set<Entry, boost::intrusive::key_of_value<Entry::Name>> entries;
  Entry* entry = nullptr;                 // its own
  List<Entry, &Entry::nodes_link> names;  // of any node. Only tree.cc changes them
  List<Mark, &Mark::nodes_link> marks;

  int pausing_copiers = 0;  // long calls that are making its copy, at their own pace
  // The thread whose long call has paused while others must keep off: see stored_file.cc.
  const Thread* turn = nullptr;
  bool is_anothers_turn() const { return turn != nullptr && turn != running_thread; }

  // On Linux these two kinds ignore each other.
  RangeLocks record_locks;  // of fcntl()
  RangeLocks whole_locks;   // of flock()

 private:
  // Calls `visit(the mapping's page, its offset)` for each such page.
  template <typename Visit>
  void for_each_page_of_data(const Mapping& mapping, Visit visit);
  void fill_from_image(const Mapping& mapping);
  void write_to_private(Mapping& mapping, Bytes source, int64_t offset);
  // The disk comes first, since another program may be changing the file in place.
  bool reads_copy() const {
    return has_whole_copy() && !has_doubtful_copy() &&
           (!origin_->has_equal_copy() || origin_->was_changed_under_lock());
  }
  // Of the block of the disk's file at that offset, as far as it has been copied.
  bool copy_has_block_at(int64_t offset);

  struct stat attributes_ {};
  uint32_t users_ = 1;
  uint32_t links_ = 0;
  DiskOrigin* origin_ = nullptr;
  DiskNumber disk_number_;
  Contents contents_;
  std::optional<int64_t> copied_to_;  // of the origin
  int64_t checked_to_ = INT64_MAX;    // see has_doubtful_copy()
  Mappings mappings_;
};

// One use of a node.
struct ReleaseNode {
  void operator()(Node* node) const { node->release(); }
};
using HeldNode = std::unique_ptr<Node, ReleaseNode>;

}  // namespace abreast::guest
