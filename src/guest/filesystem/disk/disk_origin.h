// Where on the disk a node came from. The image holds the path, and each machine opens its own copy
// when it needs to.
#pragma once

#include <sys/stat.h>

#include <boost/intrusive/set.hpp>

#include "base/digest.h"
#include "guest/core/list.h"
#include "guest/filesystem/disk/read_blocks.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

class Node;
struct FileVersion;

FileVersion version_in(const struct stat& status);

// A regular file is known by its path and its signature, since machines number their files
// differently. A machine whose copy has another signature reads nothing from it, and tells its host
// that it can't be the twin. A large file's signature covers only its beginning, and ReadBlocks the
// rest. Folders and logs are known by their paths alone.
class DiskOrigin : public boost::intrusive::set_base_hook<>, public heap::Allocated {
 public:
  // Lets this machine keep as many files open as it is allowed to.
  static void start();

  // Opens a regular file, and gives its key and its status.
  [[nodiscard]] static long sign(const char* path, struct stat& status, Digest& key);

  // Whether this machine has the file with that key. It then keeps that open, for well over
  // the time for which the primary relies on that.
  static constexpr int64_t kVouchedForNs = 1'000'000'000;
  static bool keep_equal_copy(const char* path, const Digest& key);

  // The node, if there is one, for what this machine's disk has at `path`, of which lstat() has
  // given `status`. That may be another hard link than the one by which the node was found.
  static Node* find_node(const Path& path, const struct stat& status);

  // Call after a park, or in one: it writes nothing to the image. Opens the files that the server
  // has opened without this machine, and checks more of the large ones. The first time, names any
  // that it can't read, so that a machine that joins is found out at once. Later a deployment may
  // be under way, so it names only those for which the image has no room, and only after a while.
  static void check_open_files();

  // `key` is from sign(), or null for what is never read.
  DiskOrigin(Node& owner, std::string_view path, const struct stat& status, const Digest* key);
  ~DiskOrigin();

  Node& node() const { return node_; }
  const KeptPath& path() const { return path_; }
  const Digest& key() const { return key_; }
  int64_t size() const { return size_; }
  // By another program, since the node was made.
  bool was_changed_in_place() const { return changed_in_place_; }
  bool is_open_here() const;
  // For this machine's copy of a regular file, or -1. It may be closed by the next call here.
  int own_fd() const;
  // Whether this machine has it open, and its path now names something else, or nothing.
  bool is_replaced() const;
  // Whether this machine's copy has no name left at all. It must be open here.
  bool is_nameless() const;
  // Follows what another program has written to this machine's copy, as a descriptor does on Linux.
  // That drops the node's copy, unless the file seems only to have grown.
  void notice_rewriting();
  // Whether this machine's copy has been changed by a writer whom one of the server's locks should
  // have kept out. Until the server gives its locks up, that is not followed, and read() fails.
  bool was_changed_under_lock() const;
  // Whether the latest rewriting that the image has followed was of this machine's copy.
  bool is_followed_here() const;
  // Whether it has grown since it was signed, and has not been seen to change otherwise.
  bool only_grows() const { return key_is_stale_ && has_only_grown_; }
  // So that other machines know the rewritten file for equal.
  void sign_again_if_rewritten();
  // By the agreed clock: when it was opened, or last seen to have been written to.
  int64_t unchanged_since_ns() const { return unchanged_since_ns_; }
  // Whether this machine's copy is known to be equal in every byte, which a large one never is.
  bool has_equal_copy() const;
  // Less than size() if another program has cut it short.
  int64_t readable_size() const;

  // Whether by then a backup must have its own copy, since the image has no room for one.
  bool is_due_on_backup(int64_t at_ns) const;
  // Whether a signature covers only the beginning of a file of that size.
  static bool is_large(int64_t size);
  // Whether some of its bytes are covered by neither that nor a tag.
  bool lacks_tags() const;
  // See ReadBlocks::tag_more().
  int64_t tag_more();
  // See ReadBlocks::compare_more().
  int64_t compare_more(int64_t offset, size_t bytes) const;

  [[nodiscard]] long read(MutableBytes destination, int64_t offset);
  // The first stretch of [offset, end) that is no hole on this disk. Empty if there is none.
  std::pair<int64_t, int64_t> next_data(int64_t offset, int64_t end) const;

  // The server has `change` more descriptions of it open.
  void count_open(int change);

  bool has_room_for_spare = true;  // as rescue.h last found
  bool has_lost_path = false;      // likewise. With a whole copy, no machine looks there again
  ListLink link;                   // among those that have several names
  ListLink open_link;
  ListLink lock_link;    // see disk_locks.cc
  ListLink sole_link;    // see sole_files.h
  ListLink rescue_link;  // among those that are being copied in or tagged: see rescue.h

  // The regular files that the server has open on the disk.
  static List<DiskOrigin, &DiskOrigin::open_link>& open_files();
  static size_t open_file_count();

 private:
  // Null if this machine's is missing or different. The second has then reported that.
  OpenedFile* look_for_own_copy() const;
  OpenedFile* own_copy() const;
  void follow_change_in_place(const struct stat& status);
  bool stands_for(const struct stat& status) const;

  Node& node_;
  KeptPath path_;
  Digest key_;
  ReadBlocks blocks_;
  int64_t size_;
  mode_t type_;
  bool signed_;
  int open_count_ = 0;
  int64_t unchanged_since_ns_ = 0;
  int64_t keyed_at_ns_ = 0;  // when it was opened, or last signed
  FileVersion followed_;     // the latest rewriting, on whichever machine saw it
  bool changed_in_place_ = false;
  bool key_is_stale_ = false;
  bool has_only_grown_ = false;
};

}  // namespace abreast::guest
