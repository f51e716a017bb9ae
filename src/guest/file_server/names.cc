#include "guest/file_server/names.h"

#include <fcntl.h>

#include <climits>
#include <cstdio>

#include "base/check.h"
#include "guest/core/clock.h"
#include "guest/core/identity.h"
#include "guest/file_server/known_nodes.h"
#include "guest/filesystem/inotify.h"
#include "guest/filesystem/tree.h"
#include "guest/filesystem/volumes.h"

namespace abreast::guest::file_server {
namespace {

using wire::FileCall;

mode_t mode_of(Node& node) { return node.attributes().st_mode; }

Bytes bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

long check_name(Node& folder, std::string_view name) {
  if (!S_ISDIR(mode_of(folder))) return -ENOTDIR;
  if (name.size() > NAME_MAX) return -ENAMETOOLONG;
  const bool is_name = !name.empty() && name != "." && name != ".." &&
                       name.find_first_of(std::string_view("/\0", 2)) == name.npos;
  return is_name ? 0 : -EINVAL;
}

long check_free(Node& folder, std::string_view name) {
  if (long failure = check_name(folder, name)) return failure;
  return tree::find(folder, name) == nullptr ? 0 : -EEXIST;
}

wire::FileTime time_of(const timespec& time) { return {time.tv_sec, time.tv_nsec}; }

timespec time_for(const wire::FileTime& time) {
  if (time.nanoseconds == UTIME_NOW) return to_timespec(time_of_day_ns());
  return {time.seconds, time.nanoseconds};
}

}  // namespace

std::string_view take_text(std::string_view& texts) {
  const std::string_view text = texts.substr(0, texts.find('\0'));
  texts.remove_prefix(std::min(text.size() + 1, texts.size()));
  return text;
}

long Names::greet(const FileCall& hello, std::string_view paths) {
  if (hello.flags != wire::kFileCallsVersion) return -EPROTONOSUPPORT;
  users_ = {own_user(), hello.user};
  groups_ = {own_group(), hello.group};
  for (Node*& root : roots_) {
    const std::string_view path = take_text(paths);
    Node* node = path.starts_with('/') ? tree::find(path) : nullptr;
    root = node != nullptr && volumes::is_root(*node) ? node : nullptr;
    if (!path.empty() && root == nullptr) return -ENODEV;
  }
  return 0;
}

Node* Names::find(uint16_t volume, uint64_t number) const {
  if (volume >= roots_.size()) return nullptr;
  return number == wire::kRootNode ? roots_[volume] : known_nodes::find(number);
}

wire::FileStatus Names::status_of(Node& node) const {
  struct stat status {};
  node.describe(status);
  return {.node = known_nodes::number_of(node),
          .inode = status.st_ino,
          .size = status.st_size,
          .blocks = status.st_blocks,
          .accessed = time_of(status.st_atim),
          .modified = time_of(status.st_mtim),
          .changed = time_of(status.st_ctim),
          .mode = status.st_mode,
          .links = static_cast<uint32_t>(status.st_nlink),
          .user = users_(status.st_uid),
          .group = groups_(status.st_gid)};
}

long Names::set_status(Node& node, uint32_t flags, const wire::FileStatus& wanted) const {
  const auto sets = [&](uint32_t flag) { return (flags & flag) != 0; };
  if (sets(FileCall::kSetsSize)) {
    if (!S_ISREG(mode_of(node)) || wanted.size < 0) return -EINVAL;
    if (long failure = node.resize(wanted.size)) return failure;
  }
  struct stat& status = node.attributes();
  if (sets(FileCall::kSetsMode))
    status.st_mode = (status.st_mode & S_IFMT) | (wanted.mode & ALLPERMS);
  if (sets(FileCall::kSetsUser)) status.st_uid = users_(wanted.user);
  if (sets(FileCall::kSetsGroup)) status.st_gid = groups_(wanted.group);
  if (sets(FileCall::kSetsAccessed)) status.st_atim = time_for(wanted.accessed);
  if (sets(FileCall::kSetsModified)) status.st_mtim = time_for(wanted.modified);
  node.note_change();
  if (!sets(FileCall::kSetsSize)) inotify::tell(node, IN_ATTRIB);
  return 0;
}

long Names::look_up(Node& folder, std::string_view name, Node*& found) {
  if (long failure = check_name(folder, name)) return failure;
  found = tree::find(folder, name);
  if (found == nullptr) return -ENOENT;
  known_nodes::keep_briefly(*found);
  return 0;
}

long Names::list(Node& folder, std::string_view last, MutableBytes room) {
  if (!S_ISDIR(mode_of(folder))) return -ENOTDIR;
  Node* parent = tree::parent_of(folder);
  if (parent == nullptr) return -ENOENT;
  uint8_t* end = room.data();
  const auto add = [&](std::string_view name, Node& node) {
    const wire::FolderEntry entry{node.number(), mode_of(node), static_cast<uint32_t>(name.size())};
    if (end - room.data() + sizeof entry + name.size() > room.size()) return false;
    end = copy_bytes(bytes_of_text(name), copy_bytes(bytes_of(entry), end));
    return true;
  };
  if (last.empty()) {
    add(".", folder);
    add("..", *parent);
  }
  const Entry* entry = tree::next_after(folder, last);
  while (entry != nullptr && add(entry->name.view(), entry->node))
    entry = tree::next_after(folder, entry->name.view());
  return end - room.data();
}

bool Names::surely_may_open(Node& folder, Node& file, const FileCall& call) const {
  const struct stat& status = file.attributes();
  const bool is_owner = status.st_uid == users_(call.user);
  // See fs.protected_regular.
  if (!S_ISREG(status.st_mode) || (!is_owner && (mode_of(folder) & S_ISVTX) != 0)) return false;
  const mode_t owners = status.st_mode >> 6;
  const mode_t groups = status.st_mode >> 3;
  const bool is_member = status.st_gid == groups_(call.group);
  const mode_t granted = is_owner ? owners : is_member ? groups : groups & status.st_mode;
  const uint32_t access = call.flags & O_ACCMODE;
  const mode_t wanted = (access != O_WRONLY ? S_IROTH : 0) |
                        (access != O_RDONLY || (call.flags & O_TRUNC) != 0 ? S_IWOTH : 0);
  return (granted & wanted) == wanted;
}

long Names::make(Node& folder, std::string_view name, const FileCall& call, std::string_view target,
                 Node*& made) const {
  if (long failure = check_free(folder, name)) return failure;
  if (!S_ISREG(call.mode) && !S_ISDIR(call.mode) && !S_ISLNK(call.mode)) return -EPERM;
  if (S_ISLNK(call.mode) && target.size() >= PATH_MAX) return -ENAMETOOLONG;
  const mode_t mode = call.mode & (S_IFMT | ALLPERMS);
  if (long failure = tree::make(folder, name, mode, users_(call.user), groups_(call.group), made))
    return failure;
  const long written = S_ISLNK(mode) ? made->write(bytes_of_text(target), 0) : 0;
  if (written < 0) ABREAST_CHECK(tree::remove(folder, name, false) == 0);  // it was just made
  return std::min(written, 0L);
}

long Names::link(Node& folder, std::string_view name, Node& node) {
  if (long failure = check_free(folder, name)) return failure;
  if (S_ISDIR(mode_of(node))) return -EPERM;
  struct stat status {};
  node.describe(status);
  return status.st_nlink == 0 ? -ENOENT : tree::add(folder, name, node);
}

long Names::remove(Node& folder, std::string_view name, bool is_folder) {
  if (long failure = check_name(folder, name)) return failure;
  if (Node* node = tree::find(folder, name); node != nullptr && !is_folder)
    known_nodes::note_removal(*node);
  return tree::remove(folder, name, is_folder);
}

long Names::rename(Node& from, std::string_view from_name, Node& to, std::string_view to_name,
                   uint32_t flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return -EINVAL;
  if (long failure = check_name(from, from_name)) return failure;
  if (long failure = check_name(to, to_name)) return failure;
  return tree::rename(from, from_name, to, to_name, flags == 0);
}

}  // namespace abreast::guest::file_server
