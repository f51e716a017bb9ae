#include "guest/filesystem/volumes.h"

#include <sys/socket.h>

#include "guest/core/gauges.h"
#include "guest/core/identity.h"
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
std::string_view receive(MutableBytes room, size_t bytes) {
  if (bytes > room.size()) die("Too much of a file came at once.");
  for (size_t done = 0; done < bytes;) {
    const long count = kernel(SYS_read, kVolumesFd, &room[done], bytes - done);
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

class Filler {
 public:
  ~Filler() {
    for (size_t index = 0; index < kLifted.size(); ++index)
      gauge(kLifted[index]).limit = limits_[index];
    if (is_from_guest_) window::end_inheritance();
  }

  bool has_begun() const { return latest_ != nullptr; }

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
    if (record.kind == Kind::kClaim) return claims::inherit(path, record.offset), 0;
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
    return add(record, path, *latest_);
  }

 private:
  // An operator may have raised the last guest's. But it may also have been beyond them, by stores
  // through a mapping or a limit that was lowered, and that must not cost a file.
  void take_limits(Bytes bytes) {
    Reader reader(bytes);
    for (size_t index = 0; index < kLifted.size(); ++index) {
      limits_[index] = std::max(limits_[index], reader.take<uint64_t>().value_or(0));
      gauge(kLifted[index]).limit = UINT64_MAX;
    }
    is_from_guest_ = true;
    Node::skip_numbers_through(reader.take<uint64_t>().value_or(0));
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
    const long result = tree::add(folder, record.offset != 0 ? path : name_of(path), node);
    folder.attributes() = before.front();
    node.attributes() = before.back();
    return result;
  }

  static constexpr std::array kLifted{Limit::kFiles, Limit::kFileNames};
  std::array<uint64_t, 2> limits_{gauge(kLifted.front()).limit, gauge(kLifted.back()).limit};
  HeldNode latest_;
  bool is_from_guest_ = false;
};

}  // namespace

void fill(void (*take_state)(Bytes)) {
  if (control().is_given_files == 0) return;
  // A guest that hands over doesn't wait for this, and may have ended.
  kernel(SYS_sendto, kVolumesFd, "", 1, MSG_NOSIGNAL, nullptr, 0);
  for (Filler filler;;) {
    VolumeRecord record;
    receive(machine().read_block, sizeof record).copy(reinterpret_cast<char*>(&record), SIZE_MAX);
    if (record.version > VolumeRecord::kVersion) give_up("its files are of a later release");
    const std::string_view path = receive(machine().read_block, record.path_bytes);
    const std::string_view text = receive(machine().file_block, record.bytes);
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

Node* root(size_t index) { return index < root_count ? roots[index] : nullptr; }

bool is_root(const Node& node) { return std::ranges::count(roots, &node) != 0; }

bool include(Node& folder) {
  Node* at = &folder;
  while (at != nullptr && !is_root(*at)) at = tree::parent_of(*at);
  return at != nullptr;
}

}  // namespace abreast::guest::volumes
