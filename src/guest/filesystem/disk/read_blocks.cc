#include "guest/filesystem/disk/read_blocks.h"

#include <sodium/crypto_onetimeauth_poly1305.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "guest/core/entropy.h"
#include "guest/core/slots.h"

namespace abreast::guest {
namespace {

constexpr uintptr_t kTagsAddress = 0x6100'0000'0000;

// A larger file has larger blocks, so that entering its tags in the image stays quick.
constexpr int64_t kPieceBytes = sizeof(Machine::file_block);
constexpr int64_t kMaxBlockBytes = 1 << 20;
constexpr int64_t kUsualBlockCount = 1024;
// A backup does this at each checkpoint, while output is held.
constexpr int64_t kBytesPerCatchUp = 1 << 20;
// Entering a tag that this machine has already takes as long as tagging so many bytes.
constexpr int64_t kBytesLikeAnEntry = 512;

int64_t block_bytes_for(int64_t size) {
  const auto even = static_cast<int64_t>(std::bit_ceil<uint64_t>(size / kUsualBlockCount));
  return std::clamp(even, kPieceBytes, kMaxBlockBytes);
}

// A vessel has only what was mapped before it was made. So with those, each opened file has a room
// of its own in one mapping, which is enough for a file of a TiB.
constexpr size_t kRoomBytes = (size_t{1} << 40) / kMaxBlockBytes * sizeof(BlockTag);

long map_tags(const OpenedFile& copy, size_t bytes) {
  if (!slots::are_several()) {
    return kernel(SYS_mmap, nullptr, bytes, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
                  -1, 0);
  }
  const size_t index = &copy - machine().opened_files.data();
  return bytes <= kRoomBytes ? static_cast<long>(kTagsAddress + index * kRoomBytes) : -ENOMEM;
}

// Where this machine keeps its own tag of the block: zeros until it has one. Null without memory.
BlockTag* own_tag(OpenedFile& copy, int64_t size, int64_t block) {
  OpenedFile::Blocks& blocks = copy.blocks;
  if (blocks.tags.empty()) {
    size_t count = size / block_bytes_for(size) + 1;
    const long address = map_tags(copy, count * sizeof(BlockTag));
    if (address < 0) return nullptr;
    blocks.tags = {reinterpret_cast<BlockTag*>(address), count};
  }
  return &blocks.tags[block];
}

bool is_tagged(const BlockTag* own) { return own != nullptr && *own != BlockTag{}; }

// Pieces of zeros are left out, so that a hole need not be read, and equals zeros that were
// written.
BlockTag tag_of_stretch(int fd, int64_t offset, int64_t end) {
  std::array<uint64_t, 4> key{};
  for (size_t word = 0; word < key.size(); ++word) key[word] = keyed_hash(HashUse::kFiles, word);
  Digest all = digest_of(bytes_of(offset));
  const long data_at = kernel(SYS_lseek, fd, offset, SEEK_DATA);
  if (data_at == -ENXIO || data_at >= end) offset = end;
  for (; offset < end; offset += kPieceBytes) {
    const MutableBytes room = machine().file_block;
    const long count =
        kernel(SYS_pread64, fd, room.data(), std::min(kPieceBytes, end - offset), offset);
    const Bytes piece = room.first(std::max(count, 0L));
    if (std::ranges::none_of(piece, std::identity())) continue;
    std::array<uint64_t, 3> entry{0, 0, static_cast<uint64_t>(offset)};
    crypto_onetimeauth_poly1305(reinterpret_cast<uint8_t*>(entry.data()), piece.data(),
                                piece.size(), bytes_of(key).data());
    all = digest_of(bytes_of(entry), all);
  }
  return Reader(all).take<BlockTag>().value_or(BlockTag{});
}

BlockTag tag_of(OpenedFile& copy, int64_t size, int64_t block) {
  BlockTag* own = own_tag(copy, size, block);
  if (is_tagged(own)) return *own;
  const int64_t offset = block * block_bytes_for(size);
  const BlockTag tag =
      tag_of_stretch(copy.fd, offset, std::min(offset + block_bytes_for(size), size));
  if (own != nullptr) *own = tag;
  return tag;
}

}  // namespace

bool ReadBlocks::admit(OpenedFile& copy, int64_t size, int64_t from, int64_t to) {
  if (!catch_up(copy, size)) return false;
  while (compare_more(copy, size, from, to) > 0) continue;
  if (rule_out(copy)) return false;
  const int64_t block_bytes = block_bytes_for(size);
  for (int64_t block = from / block_bytes; block * block_bytes < to; ++block) {
    const BlockTag tag = tag_of(copy, size, block);
    auto [entry, added] = tags_.try_emplace(block, tag);
    if (entry->second != tag) return false;
    last_read_ = block;
    if (!added) continue;
    sum_ += keyed_hash(HashUse::kFiles, tag[0] + block);
    copy.blocks.equal_sum = sum_;
  }
  return true;
}

int64_t ReadBlocks::compare_more(OpenedFile& copy, int64_t size, int64_t from, int64_t to) const {
  if (empty() || is_whole(size) || copy.blocks.equal_sum == sum_) return 0;
  const int64_t block_bytes = block_bytes_for(size);
  for (int64_t block = from / block_bytes; block * block_bytes < to; ++block) {
    if (!tags_.contains(block)) return catch_up(copy, size) ? kBytesPerCatchUp : 0;
  }
  return 0;
}

int64_t ReadBlocks::tag_more(OpenedFile& copy, int64_t size) {
  if (!catch_up(copy, size)) return 0;
  if (!empty() && copy.blocks.equal_sum != sum_) return kBytesPerCatchUp;
  if (is_whole(size)) return 0;
  const int64_t block_bytes = block_bytes_for(size);
  const bool is_known = is_tagged(own_tag(copy, size, tagged_to_ / block_bytes));
  if (!admit(copy, size, tagged_to_, tagged_to_ + 1)) return 0;
  tagged_to_ += block_bytes;
  return is_known ? kBytesLikeAnEntry : block_bytes;
}

// Only a walk from the first block to the last in one call shows that all are equal. A shorter one
// merely tags some of this machine's blocks, which makes the later walks quick.
bool ReadBlocks::catch_up(OpenedFile& copy, int64_t size) const {
  OpenedFile::Blocks& blocks = copy.blocks;
  if (blocks.size != size) forget(copy);
  blocks.size = size;
  if (empty() || blocks.equal_sum == sum_) return true;
  if (rule_out(copy)) return false;
  // The server is likeliest to go on from there.
  if (auto latest = tags_.find(last_read_);
      latest != tags_.end() && tag_of(copy, size, last_read_) != latest->second) {
    blocks.unequal_sum = sum_;
    return false;
  }
  const int64_t first = std::exchange(blocks.next, 0);
  int64_t left = kBytesPerCatchUp / block_bytes_for(size);
  for (auto entry = tags_.lower_bound(first); entry != tags_.end(); ++entry) {
    auto [block, tag] = *entry;
    const BlockTag* own = own_tag(copy, size, block);
    if (own != nullptr && !is_tagged(own) && left-- == 0) {
      blocks.next = block;
      return true;
    }
    if (tag_of(copy, size, block) != tag) {
      blocks.unequal_sum = sum_;
      return false;
    }
  }
  if (first == 0) blocks.equal_sum = sum_;
  return true;
}

void ReadBlocks::start() {
  if (!slots::are_several()) return;
  or_die(kernel(SYS_mmap, kTagsAddress, machine().opened_files.size() * kRoomBytes, kReadWrite,
                MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0),
         "map the runtime's own memory");
}

void ReadBlocks::clear() {
  tags_.clear();
  sum_ = 0;
  tagged_to_ = 0;
}

void ReadBlocks::forget(OpenedFile& copy) {
  std::span tags = std::exchange(copy.blocks, {}).tags;
  if (tags.empty()) return;
  if (!slots::are_several()) return void(kernel(SYS_munmap, tags.data(), tags.size_bytes()));
  or_die(kernel(SYS_madvise, tags.data(), tags.size_bytes(), MADV_REMOVE), "forget a file's tags");
}

}  // namespace abreast::guest
