#include "guest/succession/descriptor_store.h"

#include <boost/intrusive/set.hpp>
#include <charconv>

#include "guest/core/immortal.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/files/descriptors.h"
#include "guest/files/socket.h"
#include "guest/filesystem/stored_file.h"
#include "guest/manager.h"
#include "guest/tcp/socket.h"

namespace abreast::guest::descriptor_store {
namespace {

struct Item : heap::Allocated {
  ListLink link;
  File* file = nullptr;
  bool is_polled = false;
};

struct Group : boost::intrusive::set_base_hook<>, heap::Allocated {
  explicit Group(std::string_view text) : name(text) {}

  struct Name {
    using type = std::string_view;
    std::string_view operator()(const Group& group) const { return group.name.view(); }
  };

  const KeptPath name;
  List<Item, &Item::link> items;
};

Immortal<boost::intrusive::set<Group, boost::intrusive::key_of_value<Group::Name>>> groups;
size_t count = 0;
size_t count_when_pruned = 0;
uint32_t refused = 0;

bool can_pass_on(File& file) {
  if (file.kind == File::Kind::kSocket) return static_cast<Socket&>(file).can_be_handed_over();
  if (file.kind != File::Kind::kStored) return false;
  const Node& node = static_cast<StoredFile&>(file).node();
  struct stat status {};
  node.describe(status);
  bool is_opened_twice = false;
  for_each([&](const Stored& other) {
    is_opened_twice |=
        other.file.kind == file.kind && &static_cast<StoredFile&>(other.file).node() == &node;
  });
  return S_ISREG(status.st_mode) && !node.is_on_disk() && status.st_nlink == 0 && !is_opened_twice;
}

// It may delete the group.
void drop(Group& group, bool (*is_unwanted)(const Item&)) {
  group.items.visit_while([&](Item& item) {
    if (!is_unwanted(item)) return true;
    File& file = *item.file;
    delete &item;
    --count;
    note(&file, sizeof file);
    file.is_stored = false;
    // No thread of the server's closes it, so none lingers.
    if (file.kind == File::Kind::kSocket && file.descriptor_count == 1)
      static_cast<tcp::TcpSocket&>(file).options.linger_s = 0;
    let_go_of(file);
    return true;
  });
  if (group.items.empty())
    groups->erase_and_dispose(groups->iterator_to(group), [](Group* empty) { delete empty; });
}

// `write` fills so many bytes at most, which are zeros until then.
template <typename Write>
void set_variable(char** environment, size_t spare, std::string_view start, size_t bytes,
                  Write write) {
  while (*environment != nullptr && *environment != kSpareVariables[spare]) ++environment;
  if (*environment == nullptr) give_up("its environment has no room for LISTEN_FDS");
  *environment = static_cast<char*>(window::take_for_runtime(start.size() + bytes + 1));
  write(*environment + start.copy(*environment, start.size()));
}

void set_number(char** environment, size_t spare, std::string_view start, size_t number) {
  constexpr size_t kDigits = 20;
  set_variable(environment, spare, start, kDigits,
               [&](char* text) { std::to_chars(text, text + kDigits, number); });
}

}  // namespace

void add(File& file, std::string_view name, bool is_polled) {
  if (file.is_stored) return;
  if (count == kMaxStoredDescriptors) return void(++refused);
  if (!can_pass_on(file)) {
    ++refused;
    refuse("FDSTORE=1", "only TCP sockets and memfds can be stored, each opened once", EINVAL);
    return;
  }
  auto group = groups->find(name);
  if (group == groups->end()) group = groups->insert(*new Group(name)).first;
  auto* item = new Item;
  item->file = &file;
  item->is_polled = is_polled;
  group->items.push_back(*item);
  file.is_stored = true;
  ++file.descriptor_count;
  ++count;
}

uint32_t refusals() { return refused; }

void remove(std::string_view name) {
  if (auto group = groups->find(name); group != groups->end())
    drop(*group, [](const Item&) { return true; });
  count_when_pruned = std::min(count_when_pruned, count);
}

void prune() {
  for (auto group = groups->begin(); group != groups->end();) {
    drop(*group++, [](const Item& item) {
      return item.is_polled && (item.file->readiness() & (EPOLLHUP | EPOLLERR)) != 0;
    });
  }
  count_when_pruned = count;
}

void prune_if_grown() {
  if (count > 2 * count_when_pruned) prune();
}

void for_each(void (*visit)(const Stored&, void*), void* context) {
  for (Group& group : *groups) {
    group.items.find([&](const Item& item) {
      visit({*item.file, group.name.view(), item.is_polled}, context);
      return false;
    });
  }
}

bool pass_to_server(char** environment) {
  if (count == 0) return false;
  count_when_pruned = count;
  size_t name_bytes = 0;
  for_each([&](const Stored& stored) {
    if (install(&stored.file, 0, STDERR_FILENO + 1) < 0)
      give_up("its stored descriptors have no room. Raise guest.max_descriptors");
    name_bytes += stored.name.size() + 1;
  });
  set_number(environment, 0, "LISTEN_FDS=", count);
  set_number(environment, 1, "LISTEN_PID=", this_process().id);
  set_variable(environment, 2, "LISTEN_FDNAMES=", name_bytes, [](char* text) {
    for_each([&](const Stored& stored) {
      text += stored.name.copy(text, stored.name.size());
      *text++ = ':';
    });
    text[-1] = 0;
  });
  return true;
}

}  // namespace abreast::guest::descriptor_store
