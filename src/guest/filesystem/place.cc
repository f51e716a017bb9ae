#include "guest/filesystem/place.h"

#include <unistd.h>

#include <charconv>

#include "guest/core/address_space.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/setbacks.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/disk/disk.h"
#include "guest/filesystem/log.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

constexpr int kMaxLinksFollowed = 40;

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
  if (file == nullptr || file->node().is_folder() || file->node().is_on_disk()) {
    return refuse("open", "/proc/self/fd leads only to files in the image", ENOENT);
  }
  hold_in_image(place, file->node());
  return 0;
}

long look_on_disk(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  if (is_inside(path, "/proc/self/fd")) return look_at_descriptor(place);
  // Where the links in /proc lead depends on the machine.
  bool follow = is_inside(path, "/proc") && !keep_link;
  long result = claims::hides(path) ? -ENOENT : disk::look(place.path, follow, place.status);
  // Processes and logs are each machine's own.
  if (!is_inside(path, "/proc") && !is_named_log(control().logs.data(), path)) {
    setbacks::note(setbacks::Use::kLook, path, result);
    if (result == 0 && S_ISDIR(place.status.st_mode))
      setbacks::note_folder(path, place.status.st_dev);
  }
  if (result < 0 && result != -ENOENT) return result;
  if (result == 0) place.holder = Place::kDisk;
  if ((result < 0 || S_ISREG(place.status.st_mode)) && is_named_log(control().logs.data(), path)) {
    // Each machine's is different, so all seem empty.
    place.is_for_log = true;
    place.holder = result == 0 || was_opened_as_log(path) ? Place::kLog : Place::kNothing;
    place.status = {.st_nlink = 1, .st_mode = S_IFREG | 0600, .st_blksize = kPageBytes};
  }
  if (place.exists()) place.node = disk::find_node(place.path, place.status);
  return 0;
}

// Fills in the rest of `place` from its path, whose folder exists.
long look(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  place.holder = Place::kNothing;
  place.node = nullptr;
  place.folder = tree::find(folder_of(path));
  place.is_for_log = false;
  if (is_device(path)) {
    place.holder = Place::kDevice;
    place.status = {.st_nlink = 1, .st_mode = S_IFCHR | 0666};
  } else if (Node* node = tree::find(path)) {
    hold_in_image(place, *node);
    if (!node->is_on_disk()) return 0;
    place.holder = Place::kDisk;
    disk::take_later_time(place.path.for_kernel(), place.status);
  } else if (place.is_in_machines_folder()) {
    return look_on_disk(place, keep_link);
  }
  return 0;
}

// Fails if the place lies at or in something of the server's own that a program has made too.
long check_claim(const Place& place) {
  if (place.holder != Place::kImage && place.is_in_machines_folder()) return 0;
  std::string_view path = place.path.view();
  for (Node* folder = place.folder; folder != nullptr && !folder->is_on_disk();
       folder = tree::parent_of(*folder)) {
    path = folder_of(path);
  }
  return claims::is_contested(path) ? refuse_contested(folder_of(path)) : 0;
}

bool is_program_at_its_path() {
  const char* path = this_process().programs_path.data();
  const Node* node = tree::find(path);
  if (node != nullptr && !node->is_on_disk())
    return node->number() == this_address_space().executed.file_number;
  return first_page_of(path) == this_process().programs_start;
}

// The real link leads to the first program.
long follow_executed_programs_link(Place& place) {
  place.path.cut_to(0);
  if (is_program_at_its_path() && place.path.append(this_process().programs_path.data())) return 0;
  return refuse("open", "/proc/self/exe leads to an executed program only by its path", ENOENT);
}

// With Linux's mark once it has been replaced, so that the link never leads to another program.
long read_programs_link(char* text, size_t room) {
  const size_t length = std::string_view(this_process().programs_path.data()).copy(text, room);
  if (is_program_at_its_path()) return length;
  return length + std::string_view(" (deleted)").copy(text + length, room - length);
}

bool is_own_folder_in_proc(std::string_view name) {
  int number = 0;
  bool numeric = std::from_chars(name.begin(), name.end(), number).ptr == name.end();
  return numeric ? this_process().has_had_id(number) : name == "thread-self";
}

long step(Place& place, std::string_view name, bool keep_link) {
  if (name == "..") {
    place.path.cut_to(folder_of(place.path.view()).size());
  } else if (place.path.view() == "/proc/self" && !keep_link && (name == "root" || name == "cwd")) {
    // The real links would lead to the disk, past what the image has changed.
    place.path.cut_to(0);
    if (long failure =
            name == "cwd" ? tree::path_of(*this_process().working_folder, place.path) : 0)
      return failure;
  } else if (place.path.view() == "/proc/self" && !keep_link && name == "exe" &&
             this_address_space().executed.exists()) {
    if (long failure = follow_executed_programs_link(place)) return failure;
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
  if (long failure = check_claim(place)) return failure;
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
    if (!place.exists()) {
      const long failure = check_claim(place);
      return failure != 0 ? failure : -ENOENT;
    }
    if (place.holder == Place::kImage && check_mode(place.status, X_OK) != 0) return -EACCES;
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
  return check_claim(place);
}

long walk_from(int folder_fd, std::string_view path, LastLink last, Place& place) {
  if (path.empty()) return -ENOENT;
  Node* start = path[0] == '/' ? &tree::root() : this_process().working_folder;
  if (path[0] != '/' && folder_fd != AT_FDCWD) {
    auto* file = find_file_of<StoredFile>(folder_fd);
    if (file == nullptr || !file->node().is_folder()) return wrong_file(folder_fd, ENOTDIR);
    start = &file->node();
  }
  if (long failure = tree::path_of(*start, place.path)) return failure;
  return walk(place, path, last);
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
  kernel(SYS_readlink, "/proc/self/exe", this_process().programs_path.data(),
         this_process().programs_path.size() - 1);
  this_process().programs_start = first_page_of(this_process().programs_path.data());
}

void note_executed_file(Node& file) {
  Path path;
  const bool has_path = file.is_on_disk()
                            ? path.append(file.origin().path().view())
                            : !file.names.empty() &&
                                  tree::path_of(file.names.front().folder, path) == 0 &&
                                  path.append("/") && path.append(file.names.front().name.view());
  const std::string_view text = has_path ? path.view() : "/memfd:";
  auto& kept = this_process().programs_path;
  kept[text.copy(kept.data(), text.size())] = 0;
  this_process().programs_start = file.is_on_disk() ? first_page_of(kept.data()) : Digest{};
  if (!file.is_on_disk()) this_address_space().executed.file_number = file.number();
}

long read_link(const Place& place, MutableBytes target) {
  std::string_view path = place.path.view();
  if (is_inside(path, "/proc/self/fd")) {
    return refuse("readlink", "a descriptor's path is not kept", EINVAL);
  }
  if (!S_ISLNK(place.status.st_mode)) return -EINVAL;
  auto* text = reinterpret_cast<char*>(target.data());
  if (path == "/proc/self")
    return std::to_chars(text, text + target.size(), this_process().id).ptr - text;
  if (path == "/proc/self/exe") return read_programs_link(text, target.size());
  if (path == "/proc/self/cwd") {
    Path folder;
    if (long failure = tree::path_of(*this_process().working_folder, folder)) return failure;
    return std::string_view(folder.for_kernel()).copy(text, target.size());
  }
  return place.node != nullptr ? place.node->read(target, 0) : disk::read_link(place.path, target);
}

HeldNode hold_node(const Place& place) {
  return HeldNode(place.node != nullptr ? &place.node->hold()
                                        : new Node(place.path.view(), place.status, nullptr));
}

Node* enter_machines_folder(std::string_view path) {
  Node* folder = &tree::root();
  for (Place place; place.path.view() != path;) {
    const size_t done = place.path.view().size();
    if (!place.path.append({&path[done], std::min(path.find('/', done + 1), path.size()) - done}))
      return nullptr;
    const std::string_view name = name_of(place.path.view());
    if (tree::find(*folder, name) == nullptr) {
      // The disk need not have the folders that lead to a volume.
      if (disk::look(place.path, false, place.status) != 0 || !S_ISDIR(place.status.st_mode))
        place.status = {.st_mode = S_IFDIR | 0755, .st_blksize = kPageBytes};
      place.node = disk::find_node(place.path, place.status);
      if (tree::add(*folder, name, *hold_node(place)) != 0) return tree::prune(*folder), nullptr;
    }
    folder = tree::find(*folder, name);
  }
  return folder;
}

Node& working_folder() { return *this_process().working_folder; }

void set_working_folder(HeldNode folder) {
  const HeldNode before(std::exchange(this_process().working_folder, folder.release()));
}

}  // namespace abreast::guest
