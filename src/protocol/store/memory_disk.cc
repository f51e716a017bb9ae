#include "protocol/store/memory_disk.h"

#include <algorithm>

#include "base/error.h"

namespace abreast::store {

constexpr size_t kSectorBytes = 512;
// Twice what a Writer puts in a segment.
constexpr size_t kLeastRoomBytes = 8 << 20;
constexpr size_t kFilesInRoom = 32;

void MemoryDisk::lose_power(const std::function<uint64_t(uint64_t)>& below) {
  for (auto& [name, file] : removed_) {
    if (below(4) == 0) files.emplace(name, std::move(file));
  }
  removed_.clear();
  for (auto& [name, file] : files) {
    const size_t unsynced = file.bytes.size() - file.synced_bytes;
    const uint64_t fate = below(4);
    const size_t kept = fate < 2 ? 0 : fate == 2 ? unsynced : below(unsynced + 1);
    file.bytes.resize(file.synced_bytes + kept);
    if (kept > 0 && below(2) == 0) {
      const size_t hole = file.synced_bytes + below(kept) / kSectorBytes * kSectorBytes;
      std::fill_n(&file.bytes[hole], std::min(kSectorBytes, file.bytes.size() - hole), 0);
    }
    file.synced_bytes = file.bytes.size();
  }
}

uint64_t MemoryDisk::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [name, file] : files) used += file.bytes.size();
  return used;
}

std::vector<std::string> MemoryDisk::list() {
  std::vector<std::string> names;
  names.reserve(files.size());
  for (const auto& [name, file] : files) names.push_back(name);
  return names;
}

void MemoryDisk::create(const std::string& name, Bytes contents) {
  before_change();
  ++syncs;
  require_room(contents.size());
  files[name] = {{contents.begin(), contents.end()}, contents.size()};
  // A file that outgrew its room would be copied, while commits wait. What isn't used costs
  // nothing.
  if (is_volatile) files[name].bytes.reserve(kLeastRoomBytes + used_bytes() / kFilesInRoom);
  removed_.clear();
  if (blanks_.empty()) return;
  files[name].blank = std::move(blanks_.back());
  blanks_.pop_back();
}

void MemoryDisk::append(const std::string& name, Bytes bytes) {
  before_change();
  require_room(bytes.size());
  abreast::append(find(name).bytes, bytes);
}

void MemoryDisk::sync(const std::string& name) {
  before_change();
  ++syncs;
  if (fails) throw Error("Cannot sync: Input/output error.");
  File& file = find(name);
  file.synced_bytes = file.bytes.size();
}

void MemoryDisk::remove(const std::string& name) {
  before_change();
  if (is_volatile) files.erase(name);
  if (!files.contains(name)) return;
  if (blank_bytes() + size(name) <= most_blank_bytes_) blanks_.push_back(files[name].bytes);
  removed_.insert(files.extract(name));
}

uint64_t MemoryDisk::blank_bytes() {
  uint64_t bytes = 0;
  for (const Buffer& blank : blanks_) bytes += blank.size();
  return bytes;
}

uint64_t MemoryDisk::size(const std::string& name) {
  const File& file = find(name);
  return std::max(file.bytes.size(), file.blank.size());
}

bool MemoryDisk::read(const std::string& name, uint64_t offset, MutableBytes bytes) {
  if (offset + bytes.size() > size(name)) return false;
  const File& file = find(name);
  for (const Bytes layer : {Bytes(file.blank), Bytes(file.bytes)}) {
    if (offset >= layer.size()) continue;
    copy_bytes(layer.subspan(offset, std::min(bytes.size(), layer.size() - offset)), bytes.data());
  }
  return true;
}

MemoryDisk::File& MemoryDisk::find(const std::string& name) {
  const auto found = files.find(name);
  if (found == files.end()) throw Error("Cannot open " + name + ": No such file or directory.");
  return found->second;
}

void MemoryDisk::require_room(size_t bytes) const {
  if (fails) throw Error("Cannot write: Input/output error.");
  if (used_bytes() + bytes > capacity_bytes) throw Error("Cannot write: No space left on device.");
}

}  // namespace abreast::store
