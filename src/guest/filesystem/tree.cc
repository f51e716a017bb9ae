#include "guest/filesystem/tree.h"

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/filesystem/disk_listing.h"

namespace abreast::guest {
namespace {

// So that looking up a removed folder takes some milliseconds at most.
constexpr int kMaxNamesInSearch = 4096;
constexpr int64_t kMaxBytesInSearch = 8 << 20;

struct PathOfEntry {
  using type = std::string_view;
  std::string_view operator()(const Entry& entry) const { return entry.path.view(); }
};

Immortal<boost::intrusive::set<Entry, boost::intrusive::key_of_value<PathOfEntry>>> entries;

void point(Entry& entry, Node* node) {
  entry.removed.reset();
  entry.watch_link.unlink();
  entry.was_emptied = false;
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

// Whether another program has put something into a folder that was emptied, at any depth.
bool has_later_contents(std::string_view folder) {
  bool is_found = false;
  int names = 0;
  int64_t bytes_read = 0;
  auto goes_on = [&] {
    return !is_found && ++names < kMaxNamesInSearch && bytes_read < kMaxBytesInSearch;
  };
  auto look_at = [&](const Path& path, const dirent64&) {
    const Entry* entry = tree::find(path.view());
    is_found = entry == nullptr ? !leftovers::include(path)
                                : entry->removed && entry->removed->look(path, bytes_read) ==
                                                        leftovers::Finding::kALater;
    return goes_on();
  };
  list_disk(folder, look_at);
  for (Entry* inner = nullptr;
       goes_on() && (inner = tree::next_inside(folder, inner)) != nullptr;) {
    if (inner->was_emptied) list_disk(inner->path.view(), look_at);
  }
  return is_found;
}

}  // namespace

namespace tree {

Entry* find(std::string_view path) {
  auto found = entries->find(path);
  return found == entries->end() ? nullptr : &*found;
}

Entry* find_current(const Path& path) {
  Entry* entry = find(path.view());
  if (entry == nullptr || !entry->removed) return entry;
  if (!entry->removed->gives_way(path) && !(entry->was_emptied && has_later_contents(path.view())))
    return entry;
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
  for (Entry* kept = nullptr; Entry* inner = next_inside(path, kept);) {
    inner->removed ? void(kept = inner) : remove(*inner);
  }
  if (Entry* entry = find(path)) remove(*entry);
}

}  // namespace tree
}  // namespace abreast::guest
