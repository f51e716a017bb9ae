#include "guest/filesystem/tree.h"

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"

namespace abreast::guest {
namespace {

struct PathOfEntry {
  using type = std::string_view;
  std::string_view operator()(const Entry& entry) const { return entry.path.view(); }
};

Immortal<boost::intrusive::set<Entry, boost::intrusive::key_of_value<PathOfEntry>>> entries;

void point(Entry& entry, Node* node) {
  entry.removed.reset();
  entry.watch_link.unlink();
  if (node != nullptr) node->hold().add_name();
  if (Node* before = std::exchange(entry.node, node)) {
    before->remove_name();
    before->release();
  }
}

void remove(Entry& entry) {
  point(entry, nullptr);
  entries->erase(entries->iterator_to(entry));
  delete &entry;
  --gauge(Limit::kFileNames).used;
}

}  // namespace

namespace tree {

Entry* find(std::string_view path) {
  auto found = entries->find(path);
  return found == entries->end() ? nullptr : &*found;
}

Entry* find_current(const Path& path) {
  Entry* entry = find(path.view());
  if (entry == nullptr || !entry->removed || !entry->removed->gives_way(path)) return entry;
  remove(*entry);
  return nullptr;
}

bool shows_disk(std::string_view folder) {
  Entry* entry = find(folder);
  return entry == nullptr || (entry->node != nullptr && entry->node->is_on_disk());
}

Entry* next_inside(std::string_view folder, const Entry* previous) {
  Path start;
  if (!start.append(folder) || !start.append("/")) return nullptr;
  auto next = entries->upper_bound(previous != nullptr ? previous->path.view() : start.view());
  return next != entries->end() && is_inside(next->path.view(), folder) ? &*next : nullptr;
}

long check_room() {
  return gauge(Limit::kFileNames).has_room() ? 0 : refuse_at(Limit::kFileNames, "open", ENOSPC);
}

long put(std::string_view path, Node* node) {
  Entry* entry = find(path);
  if (entry == nullptr) {
    if (long failure = check_room()) return failure;
    ++gauge(Limit::kFileNames).used;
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
