#include "guest/filesystem/read_blocks.h"

#include <sodium/crypto_onetimeauth_poly1305.h>

#include <utility>

#include "guest/core/entropy.h"

namespace abreast::guest {
namespace {

constexpr int64_t kBlockBytes = sizeof(Machine::file_block);
// A backup does this at each checkpoint, while output is held.
constexpr int kBlocksPerCatchUp = 16;

// Where this machine keeps its own tag of the block: zeros until it has one. Null without memory.
BlockTag* own_tag(OpenedFile& copy, int64_t size, int64_t block) {
  OpenedFile::Blocks& blocks = copy.blocks;
  if (blocks.tags.empty()) {
    size_t count = size / kBlockBytes + 1;
    long address = kernel(SYS_mmap, nullptr, count * sizeof(BlockTag), kReadWrite,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address < 0) return nullptr;
    blocks.tags = {reinterpret_cast<BlockTag*>(address), count};
  }
  return &blocks.tags[block];
}

bool is_tagged(const BlockTag* own) { return own != nullptr && *own != BlockTag{}; }

BlockTag tag_of(OpenedFile& copy, int64_t size, int64_t block) {
  BlockTag* own = own_tag(copy, size, block);
  if (is_tagged(own)) return *own;
  uint8_t* bytes = machine().file_block.data();
  const int64_t offset = block * kBlockBytes;
  long count = kernel(SYS_pread64, copy.fd, bytes, std::min(kBlockBytes, size - offset), offset);
  std::array<uint64_t, 4> key{};
  for (size_t word = 0; word < key.size(); ++word) key[word] = keyed_hash(HashUse::kFiles, word);
  BlockTag tag{};
  crypto_onetimeauth_poly1305(reinterpret_cast<uint8_t*>(tag.data()), bytes, std::max(count, 0L),
                              bytes_of(key).data());
  if (own != nullptr) *own = tag;
  return tag;
}

}  // namespace

bool ReadBlocks::admit(OpenedFile& copy, int64_t size, int64_t from, int64_t to) {
  if (!catch_up(copy, size)) return false;
  for (int64_t block = from / kBlockBytes; block * kBlockBytes < to; ++block) {
    const BlockTag tag = tag_of(copy, size, block);
    auto [entry, added] = tags_.try_emplace(block, tag);
    if (entry->second != tag) return false;
    if (!added) continue;
    const bool caught_up = tags_.size() == 1 || copy.blocks.equal_sum == sum_;
    sum_ += keyed_hash(HashUse::kFiles, tag[0] + block);
    if (caught_up) copy.blocks.equal_sum = sum_;
  }
  return true;
}

// Only a walk from the first block to the last in one call shows that all are equal. A shorter one
// merely tags some of this machine's blocks, which makes the later walks quick.
bool ReadBlocks::catch_up(OpenedFile& copy, int64_t size) const {
  OpenedFile::Blocks& blocks = copy.blocks;
  if (empty() || blocks.equal_sum == sum_) return true;
  if (blocks.unequal_sum == sum_) return false;
  const int64_t first = std::exchange(blocks.next, 0);
  int left = kBlocksPerCatchUp;
  for (auto entry = tags_.lower_bound(first); entry != tags_.end(); ++entry) {
    auto [block, tag] = *entry;
    if (!is_tagged(own_tag(copy, size, block)) && left-- == 0) {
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

void ReadBlocks::clear() {
  tags_.clear();
  sum_ = 0;
}

void ReadBlocks::forget(OpenedFile& copy) {
  std::span tags = std::exchange(copy.blocks, {}).tags;
  if (!tags.empty()) kernel(SYS_munmap, tags.data(), tags.size_bytes());
}

}  // namespace abreast::guest
