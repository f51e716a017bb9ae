#include "guest/filesystem/tree.h"

#include <utility>

#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

constexpr dev_t kImageDevice = 0xabea;
constexpr size_t kStatBlockBytes = 512;

struct PathOfEntry {
  using type = std::string_view;
  std::string_view operator()(const Entry& entry) const { return entry.path.view(); }
};

Immortal<boost::intrusive::set<Entry, boost::intrusive::key_of_value<PathOfEntry>>> entries;
uint64_t nodes_made = 0;

void point(Entry& entry, Node* node) {
  if (node != nullptr) ++node->hold().names;
  if (Node* before = std::exchange(entry.node, node)) {
    --before->names;
    before->release();
  }
}

void remove(Entry& entry) {
  point(entry, nullptr);
  entries->erase(entries->iterator_to(entry));
  delete &entry;
}

}  // namespace

Node::Node(mode_t type_and_permissions)
    : mode(type_and_permissions), number(++nodes_made), changed_ns(now_ns()) {}

Node& Node::hold() {
  ++users;
  return *this;
}

void Node::release() {
  if (--users == 0) delete this;
}

void Node::describe(struct stat& status) const {
  status = {};
  status.st_dev = kImageDevice;
  status.st_ino = number;
  status.st_mode = mode;
  status.st_nlink = names;
  status.st_uid = kernel(SYS_geteuid);
  status.st_gid = kernel(SYS_getegid);
  status.st_size = contents.size();
  status.st_blksize = kPageBytes;
  status.st_blocks = window::whole_pages(contents.size()) / kStatBlockBytes;
  status.st_atim = status.st_ctim = status.st_mtim = to_timespec(changed_ns);
}

namespace tree {

Entry* find(std::string_view path) {
  auto found = entries->find(path);
  return found == entries->end() ? nullptr : &*found;
}

Entry* next_inside(std::string_view folder, const Entry* previous) {
  Path start;
  if (!start.append(folder) || !start.append("/")) return nullptr;
  auto next = entries->upper_bound(previous != nullptr ? previous->path.view() : start.view());
  return next != entries->end() && is_inside(next->path.view(), folder) ? &*next : nullptr;
}

long put(std::string_view path, Node* node) {
  Entry* entry = find(path);
  if (entry == nullptr) {
    if (entries->size() >= kMaxEntries) {
      return refuse("open", "a guest can make at most 65536 files and folders", ENOSPC);
    }
    entry = new Entry(path);
    entries->insert(*entry);
  }
  point(*entry, node);
  return 0;
}

void erase(std::string_view path) {
  while (Entry* inner = next_inside(path, nullptr)) remove(*inner);
  if (Entry* entry = find(path)) remove(*entry);
}

}  // namespace tree
}  // namespace abreast::guest
