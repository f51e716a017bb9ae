#include "guest/filesystem/place.h"

#include <charconv>

#include "guest/core/clock.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/bind_mounts.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/leftovers.h"
#include "guest/filesystem/log.h"
#include "guest/filesystem/stored_file.h"
#include "guest/threads/process_id.h"

namespace abreast::guest {
namespace {

constexpr int kMaxLinksFollowed = 40;

Immortal<FolderPath> working;

void hold_in_image(Place& place, Node& node) {
  place.holder = Place::kImage;
  place.node = &node;
  node.describe(place.status);
}

// The real descriptors are the runtime's. Of the server's, a file in the image can be reached.
long look_at_descriptor(Place& place) {
  std::string_view name = name_of(place.path.view());
  int fd = -1;
  if (std::from_chars(name.begin(), name.end(), fd).ptr != name.end() || find_file(fd) == nullptr) {
    return 0;
  }
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || file->folder_path() != nullptr || file->node().is_on_disk()) {
    return refuse("open", "/proc/self/fd leads only to files in the image", ENOENT);
  }
  hold_in_image(place, file->node());
  return 0;
}

// What the server has open keeps its identity, also after a failover, and what it has changed
// through one hard link shows through the others.
void look_for_node(Place& place) {
  Node* node = DiskOrigin::find_node(place.path, place.status);
  if (node == nullptr) return void(DiskNumber::choose(place.path.for_kernel(), place.status));
  if (!node->is_on_disk()) return hold_in_image(place, *node);
  place.node = node;
  node->refresh(place.status);
  node->describe(place.status);
}

long look_on_disk(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  if (is_inside(path, "/proc/self/fd")) return look_at_descriptor(place);
  // Where the links in /proc lead depends on the machine.
  bool follow = is_inside(path, "/proc") && !keep_link;
  long result = kernel(follow ? SYS_stat : SYS_lstat, place.path.for_kernel(), &place.status);
  if (result < 0 && result != -ENOENT) return result;
  if (result == 0 && leftovers::include(place.path)) result = -ENOENT;
  if (result == 0) {
    place.holder = Place::kDisk;
    translate_owner(place.status);
  }
  if ((result < 0 || S_ISREG(place.status.st_mode)) && is_named_log(control().logs.data(), path)) {
    // Each machine's is different, so all seem empty.
    place.is_for_log = true;
    place.holder = result == 0 || was_opened_as_log(path) ? Place::kLog : Place::kNothing;
    place.status = {.st_nlink = 1, .st_mode = S_IFREG | 0600, .st_blksize = kPageBytes};
  }
  if (place.exists()) look_for_node(place);
  return 0;
}

// Fills in the rest of `place` from its path, whose folder exists.
long look_at_path(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  place.holder = Place::kNothing;
  place.node = nullptr;
  place.is_for_log = false;
  if (is_device(path)) {
    place.holder = Place::kDevice;
    place.status = {.st_nlink = 1, .st_mode = S_IFCHR | 0666};
  } else if (Entry* entry = tree::find_current(place.path)) {
    if (entry->node == nullptr) return 0;
    hold_in_image(place, *entry->node);
    if (entry->node->is_on_disk()) take_later_time(place.path.for_kernel(), place.status);
  } else if (tree::shows_disk(folder_of(path))) {
    return look_on_disk(place, keep_link);
  }
  return 0;
}

// Whether the image knows the place at `path` by another that a bind mount gives it.
bool find_known_path(const Path& path, Path& known) {
  auto is_entered = [](const Path& one) { return tree::find(one.view()) != nullptr; };
  auto is_in_entered_folder = [](const Path& one) {
    return tree::find(folder_of(one.view())) != nullptr;
  };
  if (machine().bind_mounts.bytes == 0) return false;
  for (auto is_known : {+is_entered, &DiskOrigin::is_in_use, +is_in_entered_folder}) {
    if (is_known(path)) return false;
    if (bind_mounts::find_other_path(path, known, is_known)) return true;
  }
  return false;
}

// The path stays as it was given, so that a walk can go on from it.
long look(Place& place, bool keep_link) {
  Path known;
  if (!find_known_path(place.path, known)) return look_at_path(place, keep_link);
  std::swap(place.path, known);
  const long result = look_at_path(place, keep_link);
  place.path = known;
  return result;
}

void take_known_path(Place& place) {
  if (Path known; find_known_path(place.path, known)) place.path = known;
}

std::array<char, PATH_MAX> programs_path;
Digest programs_start;

// With Linux's mark once it has been replaced, so that the link never leads to another program.
long read_programs_link(char* text, size_t room) {
  const size_t length = std::string_view(programs_path.data()).copy(text, room);
  if (first_page_of(programs_path.data()) == programs_start) return length;
  return length + std::string_view(" (deleted)").copy(text + length, room - length);
}

bool is_own_folder_in_proc(std::string_view name) {
  int number = 0;
  bool numeric = std::from_chars(name.begin(), name.end(), number).ptr == name.end();
  return numeric ? names_this_process(number) : name == "thread-self";
}

long step(Place& place, std::string_view name, bool keep_link) {
  if (name == "..") {
    place.path.cut_to(folder_of(place.path.view()).size());
  } else if (place.path.view() == "/proc/self" && !keep_link && (name == "root" || name == "cwd")) {
    // The real links would lead to the disk, past what the image has changed.
    place.path.cut_to(0);
    if (name == "cwd" && !place.path.append(working_folder().view())) return -ENAMETOOLONG;
  } else if (name != ".") {
    if (place.path.view() == "/proc" && is_own_folder_in_proc(name)) {
      name = "self";
      keep_link = false;
    }
    if (name.size() > NAME_MAX || !place.path.append("/") || !place.path.append(name)) {
      return -ENAMETOOLONG;
    }
  }
  return look(place, keep_link);
}

// Puts the link's target in front of `rest`, which then lies in `room`.
long follow_link(Place& place, std::string_view& rest, std::array<char, PATH_MAX>& room) {
  std::array<char, PATH_MAX> target;
  long length = read_link(place, {reinterpret_cast<uint8_t*>(target.data()), target.size()});
  if (length <= 0) return length < 0 ? length : -ENOENT;
  if (length + rest.size() >= room.size()) return -ENAMETOOLONG;
  std::memmove(&room[length], rest.data(), rest.size());
  std::memcpy(room.data(), target.data(), length);
  rest = {room.data(), length + rest.size()};
  place.path.cut_to(target[0] == '/' ? 0 : folder_of(place.path.view()).size());
  return look(place, false);
}

long walk(Place& place, std::string_view rest, LastLink last) {
  std::array<char, PATH_MAX> room;
  if (long failure = look(place, false)) return failure;
  for (int links = 0; !rest.empty();) {
    rest.remove_prefix(std::min(rest.find_first_not_of('/'), rest.size()));
    if (place.exists() && !place.is_folder()) return -ENOTDIR;
    if (rest.empty()) break;
    if (!place.exists()) return -ENOENT;
    std::string_view name(rest.data(), std::min(rest.find('/'), rest.size()));
    rest.remove_prefix(name.size());
    place.was_linked_with_slash = links > 0 && !rest.empty() && name != "." && name != ".." &&
                                  rest.find_first_not_of('/') == std::string_view::npos;
    bool keep_link = rest.empty() && last == LastLink::kKeep;
    if (long failure = step(place, name, keep_link)) return failure;
    if (!place.exists() || !S_ISLNK(place.status.st_mode) || keep_link) continue;
    if (++links > kMaxLinksFollowed) return -ELOOP;
    if (long failure = follow_link(place, rest, room)) return failure;
  }
  return 0;
}

// The node of a file whose count of links may yet be seen, if it loses this name.
HeldNode hold_if_counted(const Place& place) {
  if (place.node != nullptr) return hold_node(place);
  struct stat status = place.status;
  if (place.holder != Place::kDisk || !S_ISREG(status.st_mode) || status.st_nlink < 2) return {};
  Digest key{};
  bool readable = DiskOrigin::sign(place.path.for_kernel(), status, key) >= 0;
  return HeldNode(new Node(place.path.view(), status, readable ? &key : nullptr));
}

long walk_from(int folder_fd, std::string_view path, LastLink last, Place& place) {
  if (path.empty()) return -ENOENT;
  const FolderPath* start = path[0] == '/' ? nullptr : &working_folder();
  if (start != nullptr && folder_fd != AT_FDCWD) {
    auto* file = find_file_of<StoredFile>(folder_fd);
    if (file == nullptr || file->folder_path() == nullptr) return wrong_file(folder_fd, ENOTDIR);
    start = file->folder_path();
  }
  if (start != nullptr && start->is_removed()) return -ENOENT;
  place.path.cut_to(0);
  if (!place.path.append(start != nullptr ? start->view() : "")) return -ENAMETOOLONG;
  bind_mounts::refresh();
  if (long failure = walk(place, path, last)) return failure;
  take_known_path(place);
  return 0;
}

long check_text(const char* path) {
  if (path == nullptr) return -EFAULT;
  return strnlen(path, PATH_MAX) == PATH_MAX ? -ENAMETOOLONG : 0;
}

}  // namespace

long find_place(int folder_fd, const char* path, LastLink last, Place& place) {
  if (long failure = check_text(path)) return failure;
  return walk_from(folder_fd, path, last, place);
}

long find_name(int folder_fd, const char* path, Place& place) {
  if (long failure = check_text(path)) return failure;
  std::string_view text = path;
  place.ending = text.ends_with('/') ? Place::Ending::kSlash : Place::Ending::kName;
  while (text.size() > 1 && text.ends_with('/')) text.remove_suffix(1);
  if (name_of(text) == ".") place.ending = Place::Ending::kDot;
  if (name_of(text) == "..") place.ending = Place::Ending::kTwoDots;
  return walk_from(folder_fd, text, LastLink::kKeep, place);
}

long find_existing(int folder_fd, const char* path, LastLink last, Place& place) {
  if (long failure = find_place(folder_fd, path, last, place)) return failure;
  return place.exists() ? 0 : -ENOENT;
}

void note_programs_path() {
  kernel(SYS_readlink, "/proc/self/exe", programs_path.data(), programs_path.size() - 1);
  programs_start = first_page_of(programs_path.data());
}

long read_link(const Place& place, MutableBytes target) {
  std::string_view path = place.path.view();
  if (is_inside(path, "/proc/self/fd")) {
    return refuse("readlink", "a descriptor's path is not kept", EINVAL);
  }
  if (!S_ISLNK(place.status.st_mode)) return -EINVAL;
  auto* text = reinterpret_cast<char*>(target.data());
  if (path == "/proc/self") return std::to_chars(text, text + target.size(), process_id).ptr - text;
  if (path == "/proc/self/exe") return read_programs_link(text, target.size());
  if (path == "/proc/self/cwd") {
    return std::string_view(working_folder().for_kernel()).copy(text, target.size());
  }
  if (place.node != nullptr) return place.node->read(target, 0);
  // The kernel's stores would not be trapped, where the runtime needs that.
  const MutableBytes block = machine().file_block;
  const long length = kernel(SYS_readlink, place.path.for_kernel(), block.data(),
                             std::min(block.size(), target.size()));
  if (length > 0) std::memcpy(target.data(), block.data(), length);
  return length;
}

void take_later_time(const char* folder, struct stat& status) {
  struct stat on_disk {};
  if (kernel(SYS_lstat, folder, &on_disk) == 0 &&
      to_nanoseconds(on_disk.st_mtim) > to_nanoseconds(status.st_ctim)) {
    status.st_mtim = status.st_ctim = on_disk.st_mtim;
  }
}

HeldNode hold_node(const Place& place) {
  return HeldNode(place.node != nullptr ? &place.node->hold()
                                        : new Node(place.path.view(), place.status, nullptr));
}

long give_name(Place& place, Node* node) {
  HeldNode hidden = tree::find(place.path.view()) == nullptr ? hold_if_counted(place) : nullptr;
  if (long failure = tree::put(place.path.view(), node)) return failure;
  // The disk keeps the name, so a program that makes a new file there would write to this one.
  if (hidden != nullptr && hidden.get() != node && hidden->is_open_by_last_disk_name())
    hidden->outlast_name();
  if (hidden != nullptr) hidden->remove_disk_name();
  return look(place, true);
}

long adopt_folder(Place& place) {
  HeldNode node = hold_node(place);
  place.node = node.get();
  return give_name(place, node.get());
}

void note_change_of_folder(const Place& place) {
  Place folder;
  if (!folder.path.append(folder_of(place.path.view())) || look(folder, false) != 0) return;
  if (!folder.is_folder()) return;
  take_known_path(folder);
  bool room = gauge(Limit::kFileNames).has_room();
  if (folder.holder == Place::kImage || (room && adopt_folder(folder) == 0))
    folder.node->note_write();
}

FolderPath& working_folder() { return *working; }

}  // namespace abreast::guest
