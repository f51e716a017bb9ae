#include "guest/filesystem/tree.h"

#include <utility>

#include "guest/core/clock.h"
#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/filesystem/disk_listing.h"
#include "guest/threads/scheduler.h"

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
Immortal<
    boost::intrusive::set<Entry, boost::intrusive::key_of_value<PathOfEntry>,
                          boost::intrusive::member_hook<Entry, boost::intrusive::set_member_hook<>,
                                                        &Entry::emptied_link>>>
    emptied;

bool is_folder(const Entry& entry) {
  return entry.node != nullptr && S_ISDIR(entry.node->attributes().st_mode);
}

void point(Entry& entry, Node* node) {
  entry.removed.reset();
  entry.watch_link.unlink();
  if (entry.emptied_link.is_linked()) emptied->erase(emptied->iterator_to(entry));
  entry.original.reset();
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

// Of something that only the primary looks for.
void tell_twin() {
  if (twin_runs_batch()) control().wants_checkpoint = 1;
}

// Looks for what another program has put into folders that were emptied.
class Search {
 public:
  Search(int64_t& bytes_read, int old_names) : bytes_read_(bytes_read), names_left_(old_names) {}

  // Old files may have been written to, so some are looked at each time. But a name that has come
  // has changed its folder's time, and is sought among all. A backup leaves that to the primary.
  bool finds_in(Entry& folder) {
    const auto change =
        runs_as_backup() ? std::nullopt : folder.removed->unsearched_change(folder.path);
    bool is_found = false;
    auto goes_on = [&] { return !is_found && (--names_left_ > 0 || change); };
    if (!goes_on()) return false;
    list_disk(folder.path.view(), [&](const Path& inner, const dirent64& record) {
      const Entry* entry = tree::find(inner.view());
      if (entry == nullptr) {
        is_found = !leftovers::include(inner);
      } else if (entry->removed && bytes_read_ < kMaxBytesInSearch &&
                 (names_left_ > 0 || !entry->removed->had_number(record.d_ino))) {
        is_found = is_later(entry->removed->look(inner, bytes_read_));
      }
      return goes_on();
    });
    if (change && !is_found) folder.removed->note_searched(*change);
    return is_found;
  }

 private:
  int64_t& bytes_read_;
  int names_left_;
};

// Not inlined, since a call's stack is small, and the search is the deepest part of it.
__attribute__((noinline)) auto first_emptied_after(const Entry& folder) {
  Path start;
  const bool fits = start.append(folder.path.view()) && start.append("/");
  return fits ? emptied->upper_bound(start.view()) : emptied->end();
}

// At any depth. What this misses in a large tree is found in time: see later_files.h.
bool has_later_contents(Entry& folder) {
  int64_t bytes_read = 0;
  Search search(bytes_read, kMaxNamesInSearch);
  bool is_found = search.finds_in(folder);
  auto inner = first_emptied_after(folder);
  for (int left = kMaxNamesInSearch; !is_found && left > 0 && inner != emptied->end() &&
                                     is_inside(inner->path.view(), folder.path.view());
       --left) {
    is_found = search.finds_in(*inner++);
  }
  if (is_found) tell_twin();
  return is_found;
}

// For a copy that the server has not changed. While it is in use, the server may yet do so.
bool is_outdated(const Entry& entry, const Path& path) {
  int64_t bytes_read = 0;
  // It may only have been moved aside.
  if (!entry.node->has_one_user() && kernel(SYS_access, path.for_kernel(), F_OK) != 0) return false;
  if (entry.original->was_replaced_here(path)) return tell_twin(), true;
  return (entry.node->has_one_user() &&
          entry.original->look(path, bytes_read) != leftovers::Finding::kTheOld);
}

// For one of the disk's folders, as when a link takes its place. It outlasts a mere removal, since
// a cleaner can't see that the server uses it. And another machine's disk may never have had it.
bool was_replaced(Entry& entry, const Path& path) {
  struct stat status {};
  if (kernel(SYS_lstat, path.for_kernel(), &status) != 0 || runs_as_backup()) return false;
  if (S_ISDIR(status.st_mode) && entry.seen_by != leftovers::this_guest())
    entry.seen_by = leftovers::this_guest();
  if (S_ISDIR(status.st_mode) || entry.seen_by != leftovers::this_guest()) return false;
  for (Entry* inner = nullptr; (inner = tree::next_inside(path.view(), inner)) != nullptr;) {
    if (inner->node != nullptr && !inner->node->is_on_disk()) return false;
  }
  return tell_twin(), true;
}

// For a folder of the server's own. To deliver a file there, a program must first make it on the
// disk.
void look_for_like(Entry& entry, const Path& path) {
  struct stat status {};
  if (entry.is_on_disk_too || kernel(SYS_lstat, path.for_kernel(), &status) != 0 ||
      !S_ISDIR(status.st_mode) || runs_as_backup()) {
    return;
  }
  // The old names in such a one are all known.
  if (entry.covers_emptied && to_nanoseconds(status.st_ctim) > entry.made_at_ns) {
    entry.is_on_disk_too = true;
    return tell_twin();
  }
  if (entry.seen_by != leftovers::this_guest() && leftovers::born_at_ns(path) <= entry.made_at_ns)
    return;
  list_disk(path.view(),
            [&](const Path&, const dirent64&) { return entry.is_on_disk_too = true, false; });
  if (!entry.is_on_disk_too) return;
  leftovers::note_making(path.view(), entry.made_at_ns);
  tell_twin();
}

bool gives_way(Entry& entry, const Path& path) {
  if (entry.removed) {
    return entry.removed->gives_way(path) ||
           (entry.emptied_link.is_linked() && has_later_contents(entry));
  }
  if (entry.original && entry.node->was_changed()) entry.original.reset();
  if (entry.original) return is_outdated(entry, path);
  if (!is_folder(entry)) return false;
  if (entry.node->is_on_disk()) return was_replaced(entry, path);
  look_for_like(entry, path);
  return false;
}

}  // namespace

namespace tree {

Entry* find(std::string_view path) {
  auto found = entries->find(path);
  return found == entries->end() ? nullptr : &*found;
}

Entry* find_current(const Path& path) {
  Entry* entry = find(path.view());
  if (entry == nullptr || !gives_way(*entry, path)) return entry;
  remove(*entry);
  return nullptr;
}

bool has_given_way(Entry& entry, int64_t& bytes_read) {
  Path path;
  return path.append(entry.path.view()) &&
         (is_later(entry.removed->look(path, bytes_read)) ||
          (entry.emptied_link.is_linked() && Search(bytes_read, 0).finds_in(entry)));
}

void show(const Path& path) {
  Entry* entry = find_current(path);
  if (entry != nullptr && !entry->emptied_link.is_linked()) return;
  if (entry != nullptr) remove(*entry);
  for (std::string_view folder = folder_of(path.view());
       (entry = find(folder)) != nullptr && entry->emptied_link.is_linked();
       folder = folder_of(folder)) {
    remove(*entry);
  }
}

void note_original(const Path& path) {
  struct stat status {};
  Entry* entry = find(path.view());
  if (entry != nullptr && kernel(SYS_lstat, path.for_kernel(), &status) == 0)
    entry->original = std::make_unique<leftovers::RemovedFile>(path, status);
}

void mark_emptied(Entry& entry) { emptied->insert(entry); }

bool shows_disk(std::string_view folder) {
  Entry* entry = find(folder);
  return entry == nullptr ||
         (entry->node != nullptr && (entry->node->is_on_disk() || entry->is_on_disk_too));
}

Entry* next_inside(std::string_view folder, const Entry* previous) {
  Path start;
  if (!start.append(folder) || !start.append("/")) return nullptr;
  return next_after(folder, previous != nullptr ? previous->path.view() : start.view());
}

Entry* next_after(std::string_view folder, std::string_view path) {
  auto next = entries->upper_bound(path);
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
  entry->covers_emptied = entry->emptied_link.is_linked();
  point(*entry, node);
  entry->is_on_disk_too = false;
  if (!is_folder(*entry)) return 0;
  struct stat status {};
  const bool is_free = kernel(SYS_lstat, entry->path.for_kernel(), &status) != 0;
  entry->seen_by = node->is_on_disk() != is_free ? leftovers::this_guest() : 0;
  entry->made_at_ns = time_of_day_ns();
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
