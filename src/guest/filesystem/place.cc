#include "guest/filesystem/place.h"

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

constexpr int kMaxLinksFollowed = 40;

std::array<char, PATH_MAX> working_text;
size_t working_length = 0;

bool is_log(std::string_view path) {
  for (const char* name = control().logs.data(); *name != 0; name += std::strlen(name) + 1) {
    if (path == name || folder_of(path) == name) return true;
  }
  return false;
}

long look_on_disk(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  if (is_inside(path, "/proc/self/fd")) return 0;  // those are the runtime's
  // Where the links in /proc lead depends on the machine.
  bool follow = is_inside(path, "/proc") && !keep_link;
  long result = kernel(follow ? SYS_stat : SYS_lstat, place.path.for_kernel(), &place.status);
  if (result < 0 && result != -ENOENT) return result;
  if (result == 0) place.holder = Place::kDisk;
  if ((result < 0 || S_ISREG(place.status.st_mode)) && is_log(path)) {
    // Each machine's is different, so all seem to be there, and empty.
    place.holder = Place::kLog;
    place.status = {.st_nlink = 1, .st_mode = S_IFREG | 0600, .st_blksize = kPageBytes};
  }
  return 0;
}

// Fills in the rest of `place` from its path, whose folder exists.
long look(Place& place, bool keep_link) {
  std::string_view path = place.path.view();
  place.holder = Place::kNothing;
  place.node = nullptr;
  if (is_device(path)) {
    place.holder = Place::kDevice;
    place.status = {.st_nlink = 1, .st_mode = S_IFCHR | 0666};
  } else if (Entry* entry = tree::find(path)) {
    if (entry->node == nullptr) return 0;
    place.holder = Place::kImage;
    place.node = entry->node;
    place.node->describe(place.status);
  } else if (tree::find(folder_of(path)) == nullptr) {
    return look_on_disk(place, keep_link);
  }
  return 0;
}

long step(Place& place, std::string_view name, bool keep_link) {
  if (name == "..") {
    place.path.cut_to(folder_of(place.path.view()).size());
  } else if (name != ".") {
    if (place.path.view() == "/proc" && name == "2") name = "self";  // the guest's process number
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
    bool keep_link = rest.empty() && last == LastLink::kKeep;
    if (long failure = step(place, name, keep_link)) return failure;
    if (!place.exists() || !S_ISLNK(place.status.st_mode) || keep_link) continue;
    if (++links > kMaxLinksFollowed) return -ELOOP;
    if (long failure = follow_link(place, rest, room)) return failure;
  }
  return 0;
}

}  // namespace

long find_place(int folder_fd, const char* path, LastLink last, Place& place) {
  if (path == nullptr) return -EFAULT;
  if (path[0] == 0) return -ENOENT;
  std::string_view start = path[0] == '/' ? "" : working_folder();
  if (path[0] != '/' && folder_fd != AT_FDCWD) {
    auto* file = find_file_of<StoredFile>(folder_fd);
    if (file == nullptr || file->folder_path() == nullptr) return wrong_file(folder_fd, ENOTDIR);
    start = file->folder_path()->view();
  }
  if (strnlen(path, PATH_MAX) == PATH_MAX || !place.path.append(start)) return -ENAMETOOLONG;
  return walk(place, path, last);
}

long find_existing(int folder_fd, const char* path, LastLink last, Place& place) {
  if (long failure = find_place(folder_fd, path, last, place)) return failure;
  return place.exists() ? 0 : -ENOENT;
}

long read_link(const Place& place, MutableBytes target) {
  if (!S_ISLNK(place.status.st_mode)) return -EINVAL;
  if (place.node != nullptr) return place.node->contents.read(target, 0);
  return kernel(SYS_readlink, place.path.for_kernel(), target.data(), target.size());
}

std::string_view working_folder() { return {working_text.data(), working_length}; }

void set_working_folder(std::string_view path) {
  working_length = path == "/" ? 0 : path.copy(working_text.data(), working_text.size());
}

}  // namespace abreast::guest
