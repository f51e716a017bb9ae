#include "guest/filesystem/volumes.h"

#include <sys/socket.h>

#include <cstdio>

#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/log_output.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/place.h"
#include "guest/volume_stream.h"

namespace abreast::guest::volumes {
namespace {

using Kind = VolumeRecord::Kind;

std::array<Node*, kMaxVolumes> roots;
size_t root_count = 0;

// Through the machine's own memory, since the kernel's stores to the image may not be trapped.
std::string_view receive(int fd, MutableBytes room, size_t bytes) {
  if (bytes > room.size()) die("Too much of a file came at once.");
  for (size_t done = 0; done < bytes;) {
    const long count = kernel(SYS_read, fd, &room[done], bytes - done);
    if (count <= 0 && count != -EINTR) give_up("its files stopped coming as it started");
    done += std::max(count, 0L);
  }
  return {reinterpret_cast<const char*>(room.data()), bytes};
}

void take_attributes(Node& node, struct stat status) {
  translate_owner(status);
  struct stat& own = node.attributes();
  own.st_uid = status.st_uid;
  own.st_gid = status.st_gid;
  own.st_atim = status.st_atim;
  own.st_mtim = status.st_mtim;
  own.st_ctim = status.st_ctim;
}

[[noreturn]] void give_up_over(const char* format, std::string_view path) {
  Sentence reason{};
  std::snprintf(reason.data(), reason.size(), format, static_cast<int>(path.size()), path.data());
  give_up(reason.data());
}

// Only one that is empty may go, since its files would be lost.
bool is_dropped(std::string_view path) {
  const char* names = control().dropped_volumes.data();
  for (std::string_view name; !(name = names).empty(); names += name.size() + 1) {
    if (path == name) return true;
    if (is_inside(path, name))
      give_up_over("guest.volumes lacks %.*s, which still has files. Empty it first", name);
  }
  return false;
}

bool is_in_volume(std::string_view path) {
  Node* folder = tree::find(folder_of(path));
  Node* node = tree::find(path);
  return (folder != nullptr && include(*folder)) || (node != nullptr && is_root(*node));
}

void fill_from(int fd, void (*take_state)(Bytes));

class Filler {
 public:
  ~Filler() {
    set_limits(limits_);
    if (is_from_guest_) window::end_inheritance();
  }

  bool has_begun() const { return latest_ != nullptr; }

  // The volumes that the last guest lacked. Its own files come later, and replace the disk's.
  void add_volumes() {
    if (!is_from_guest_ || control().added_volumes_fd == 0 || std::exchange(has_added_, true))
      return;
    set_limits(limits_);
    fill_from(control().added_volumes_fd, nullptr);
    set_limits({UINT64_MAX, UINT64_MAX});
  }

  // The latest file has come whole. If it has become a log, this machine's disk gets it.
  void end_file() {
    if (new_log_.view().empty()) return;
    const MutableBytes block = MutableBytes(machine().file_block).first(kMaxLogWriteBytes);
    bool is_keeping_up = true;
    for (long at = 0, count = 0; (count = latest_->read_at_rest(block, at)) > 0; at += count) {
      is_keeping_up = is_keeping_up && await_room_in_logs();
      write_to_log(new_log_.view(), block.first(count));
    }
    new_log_.cut_to(0);
    has_moved_log_ = true;
  }

  // For the latest file.
  void take_kept_contents(Bytes block) {
    for (Reader reader(block); !reader.done();) {
      const auto record = state::take_record(reader);
      if (record && record->tag == state::Tag::kKeptMemory) {
        adopt_mapping(*latest_, record->as<state::KeptMemory>());
      } else if (!record || !latest_->contents().inherit(*record)) {
        give_up("the last build's files came damaged");
      }
    }
  }

  long take(const VolumeRecord& record, std::string_view path, std::string_view text) {
    const Bytes bytes(reinterpret_cast<const uint8_t*>(text.data()), text.size());
    if (record.kind == Kind::kData) return write(bytes, record.offset);
    if (record.kind == Kind::kRoom) return take_limits(bytes), 0;
    if (record.kind == Kind::kClaim) {
      if (!has_moved_log_ && !is_in_volume(path)) claims::inherit(path, record.offset);
      return 0;
    }
    has_moved_log_ = false;
    if (is_dropped(path)) return 0;
    if (record.kind == Kind::kHardLink)
      return add(record, path,
                 *(text.empty() ? Node::find(record.status.st_ino) : tree::find(text)));
    latest_.reset(new Node(record.status.st_mode));
    if (is_from_guest_) latest_->take_number(record.status.st_ino);
    if (S_ISREG(record.status.st_mode)) {
      if (long failure = latest_->resize(record.status.st_size)) return failure;
    }
    take_attributes(*latest_, record.status);
    if (record.kind == Kind::kVolume) roots[root_count++] = latest_.get();
    if (long failure = write(bytes, 0)) return failure;
    if (is_from_guest_ && S_ISREG(record.status.st_mode) && record.status.st_nlink == 1 &&
        is_named_log(control().logs.data(), path) && new_log_.append(path)) {
      return 0;
    }
    return add(record, path, *latest_);
  }

 private:
  // An operator may have raised the last guest's. But it may also have been beyond them, by stores
  // through a mapping or a limit that was lowered, and that must not cost a file.
  void take_limits(Bytes bytes) {
    Reader reader(bytes);
    for (uint64_t& limit : limits_) limit = std::max(limit, reader.take<uint64_t>().value_or(0));
    set_limits({UINT64_MAX, UINT64_MAX});
    is_from_guest_ = true;
    Node::skip_numbers_through(reader.take<uint64_t>().value_or(0));
  }

  static void set_limits(const std::array<uint64_t, 2>& limits) {
    for (size_t index = 0; index < kLifted.size(); ++index)
      gauge(kLifted[index]).limit = limits[index];
  }

  // These two leave the times as the disk had them.
  long write(Bytes bytes, int64_t offset) {
    const struct stat before = latest_->attributes();
    const long result = latest_->write(bytes, offset);
    latest_->attributes() = before;
    return std::min(result, 0L);
  }

  static long add(const VolumeRecord& record, std::string_view path, Node& node) {
    Node* found = record.offset != 0 ? Node::find(record.offset) : tree::find(folder_of(path));
    if (found == nullptr) found = enter_machines_folder(folder_of(path));
    if (found == nullptr) return -ENOSPC;
    Node& folder = *found;
    const std::array before{folder.attributes(), node.attributes()};
    const std::string_view name = record.offset != 0 ? path : name_of(path);
    if (Node* other = tree::find(folder, name)) {  // of a volume that has been added
      if (other->is_folder() && node.is_folder()) {
        if (!other->is_on_disk()) other->attributes() = node.attributes();
        return 0;
      }
      if (tree::remove(folder, name, other->is_folder()) != 0)
        give_up_over("it has a file %.*s, where the disk has a folder for a new volume", path);
    }
    const long result = tree::add(folder, name, node);
    folder.attributes() = before.front();
    node.attributes() = before.back();
    return result;
  }

  static constexpr std::array kLifted{Limit::kFiles, Limit::kFileNames};
  std::array<uint64_t, 2> limits_{gauge(kLifted.front()).limit, gauge(kLifted.back()).limit};
  HeldNode latest_;
  bool is_from_guest_ = false;
  bool has_added_ = false;
  Path new_log_;                // of the latest file, if it is to be one
  bool has_moved_log_ = false;  // so the claim that follows is void
};

void fill_from(int fd, void (*take_state)(Bytes)) {
  // A guest that hands over doesn't wait for this, and may have ended.
  kernel(SYS_sendto, fd, "", 1, MSG_NOSIGNAL, nullptr, 0);
  for (Filler filler;;) {
    VolumeRecord record;
    receive(fd, machine().read_block, sizeof record)
        .copy(reinterpret_cast<char*>(&record), SIZE_MAX);
    if (record.version > VolumeRecord::kVersion) give_up("its files are of a later release");
    if (record.kind != Kind::kState && record.kind != Kind::kData) {
      filler.end_file();
      filler.add_volumes();
    }
    const std::string_view path = receive(fd, machine().read_block, record.path_bytes);
    const std::string_view text = receive(fd, machine().file_block, record.bytes);
    if (record.kind == Kind::kEnd) return;
    if (record.kind == Kind::kFailure) give_up(text);
    if (record.kind == Kind::kState) {
      const Bytes block(machine().file_block.data(), text.size());
      filler.has_begun() ? filler.take_kept_contents(block) : take_state(block);
    } else if (filler.take(record, path, text) != 0) {
      give_up("its volumes have no room. Raise guest.files_mib or guest.max_file_names");
    }
  }
}

}  // namespace

void fill(void (*take_state)(Bytes)) {
  if (control().is_given_files != 0) fill_from(kVolumesFd, take_state);
}

Node* root(size_t index) { return index < root_count ? roots[index] : nullptr; }

bool is_root(const Node& node) { return std::ranges::count(roots, &node) != 0; }

bool include(Node& folder) {
  Node* at = &folder;
  while (at != nullptr && !is_root(*at)) at = tree::parent_of(*at);
  return at != nullptr;
}

}  // namespace abreast::guest::volumes
