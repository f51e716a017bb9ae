#include "guest/filesystem/tree.h"

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/filesystem/inotify.h"
#include "guest/filesystem/volumes.h"

namespace abreast::guest::tree {
namespace {

Node* root_node = nullptr;

Entry* find_entry(Node& folder, std::string_view name) {
  auto found = folder.entries.find(name);
  return found == folder.entries.end() ? nullptr : &*found;
}

long check_new_name(Node& folder, std::string_view name) {
  if (!folder.is_folder()) return -ENOTDIR;
  if (name.size() > NAME_MAX) return -ENAMETOOLONG;
  return is_removed(folder) ? -ENOENT : 0;
}

long check_removable(Node& node, bool as_folder) {
  if (node.is_folder() != as_folder) return as_folder ? -ENOTDIR : -EISDIR;
  if (volumes::is_root(node)) return -EBUSY;
  return node.entries.empty() ? 0 : -ENOTEMPTY;
}

bool is_within(Node& folder, const Node& outer) {
  Node* at = &folder;
  while (at != nullptr && at != &outer) at = parent_of(*at);
  return at != nullptr;
}

// Entering or dropping one of the machine's folders changes nothing that the server can see.
void count_name(Node& folder, Node& node, int change) {
  gauge(Limit::kFileNames).used += change;
  if (node.is_on_disk()) return;
  node.count_links(node.is_folder() ? 2 * change : change);
  if (node.is_folder()) folder.count_links(change);
  node.note_change();
  folder.note_write();
}

void attach(Node& folder, std::string_view name, Node& node) {
  auto* entry = new Entry(folder, name, node.hold());
  folder.entries.insert(*entry);
  node.names.push_back(*entry);
  if (node.is_folder()) node.entry = entry;
  count_name(folder, node, 1);
}

void detach(Entry& entry) {
  const HeldNode node(&entry.node);
  entry.folder.entries.erase(entry.folder.entries.iterator_to(entry));
  node->entry = nullptr;
  count_name(entry.folder, *node, -1);
  delete &entry;
}

}  // namespace

void start() {
  struct stat status {};
  or_die(kernel(SYS_lstat, "/", &status), "look at the root folder");
  root_node = new Node("", status, nullptr);
}

Node& root() { return *root_node; }

Node* find(std::string_view path) {
  Node* node = root_node;
  while (node != nullptr && !path.empty()) {
    const size_t end = std::min(path.find('/', 1), path.size());
    node = find(*node, {path.data() + 1, end - 1});
    path.remove_prefix(end);
  }
  return node;
}

Node* find(Node& folder, std::string_view name) {
  const Entry* entry = find_entry(folder, name);
  return entry != nullptr ? &entry->node : nullptr;
}

const Entry* next_after(Node& folder, std::string_view name) {
  auto next = folder.entries.upper_bound(name);
  return next == folder.entries.end() ? nullptr : &*next;
}

Node* parent_of(Node& folder) { return folder.entry != nullptr ? &folder.entry->folder : nullptr; }

bool is_removed(Node& folder) { return !folder.is_on_disk() && folder.entry == nullptr; }

long path_of(Node& folder, Path& path) {
  if (is_removed(folder)) return -ENOENT;
  size_t length = 0;
  Node* at = &folder;
  for (; !at->is_on_disk(); at = parent_of(*at)) length += 1 + at->entry->name.view().size();
  path.cut_to(0);
  if (!path.append(at->origin().path().view())) return -ENAMETOOLONG;
  char* end = path.lengthen(length);
  if (end == nullptr) return -ENAMETOOLONG;
  for (at = &folder; !at->is_on_disk(); at = parent_of(*at)) {
    end = std::ranges::copy_backward(at->entry->name.view(), end).out;
    *--end = '/';
  }
  return 0;
}

long add(Node& folder, std::string_view name, Node& node) {
  if (long failure = check_new_name(folder, name)) return failure;
  if (find(folder, name) != nullptr) return -EEXIST;
  if (node.entry != nullptr) return -EPERM;
  if (!gauge(Limit::kFileNames).has_room()) return refuse_at(Limit::kFileNames, "open", ENOSPC);
  attach(folder, name, node);
  inotify::tell_own(node, IN_ATTRIB);
  inotify::tell_of_name(folder, name, node.is_folder(), IN_CREATE);
  return 0;
}

long make(Node& folder, std::string_view name, mode_t mode, uid_t user, gid_t group, Node*& made) {
  const bool hands_down = !folder.is_on_disk() && (folder.attributes().st_mode & S_ISGID) != 0;
  const HeldNode node(new Node(hands_down && S_ISDIR(mode) ? mode | S_ISGID : mode));
  node->attributes().st_uid = user;
  node->attributes().st_gid = hands_down ? folder.attributes().st_gid : group;
  const long result = add(folder, name, *node);
  made = result == 0 ? node.get() : nullptr;
  return result;
}

long remove(Node& folder, std::string_view name, bool is_folder) {
  Entry* entry = find_entry(folder, name);
  if (entry == nullptr) return -ENOENT;
  if (long failure = check_removable(entry->node, is_folder)) return failure;
  if (!is_folder) inotify::tell_own(entry->node, IN_ATTRIB);
  detach(*entry);
  inotify::tell_of_name(folder, name, is_folder, IN_DELETE);
  return 0;
}

long rename(Node& from, std::string_view from_name, Node& to, std::string_view to_name,
            bool may_replace) {
  Entry* moved = find_entry(from, from_name);
  if (moved == nullptr) return -ENOENT;
  if (long failure = check_new_name(to, to_name)) return failure;
  Entry* replaced = find_entry(to, to_name);
  if (replaced != nullptr && !may_replace) return -EEXIST;
  const HeldNode node(&moved->node.hold());
  if (is_within(to, *node)) return -EINVAL;
  if (replaced != nullptr && is_within(from, replaced->node)) return -ENOTEMPTY;
  if (replaced != nullptr && &replaced->node == node.get()) return 0;
  if (volumes::is_root(*node)) return -EBUSY;
  if (replaced != nullptr) {
    if (long failure = check_removable(replaced->node, node->is_folder())) return failure;
  }
  inotify::tell_of_name(from, from_name, node->is_folder(), IN_MOVED_FROM);
  inotify::tell_of_name(to, to_name, node->is_folder(), IN_MOVED_TO);
  if (replaced != nullptr) inotify::tell_own(replaced->node, IN_ATTRIB);
  inotify::tell_own(*node, IN_MOVE_SELF);
  if (replaced != nullptr) detach(*replaced);
  detach(*moved);
  attach(to, to_name, *node);
  return 0;
}

void prune(Node& folder) {
  for (Node* at = &folder; at->is_on_disk() && at->entry != nullptr && at->entries.empty();)
    detach(*std::exchange(at, parent_of(*at))->entry);
}

}  // namespace abreast::guest::tree
