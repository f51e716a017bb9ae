#include "protocol/store/promise_file.h"

#include <openssl/sha.h>

#include <algorithm>

#include "protocol/store/keeper_messages.h"

namespace abreast::store {
namespace {

constexpr const char* kName = "promise";
constexpr std::array<uint8_t, 8> kMagic{'A', 'B', 'R', 'E', 'A', 'S', 'T', 'P'};
constexpr uint32_t kVersion = 1;
constexpr size_t kMaxFileBytes = 1 << 20;

using Hash = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

// The file is a checksum of all that follows, this, and the text.
struct FileHeader {
  std::array<uint8_t, 8> magic = kMagic;
  uint32_t version = kVersion;
  uint32_t text_bytes = 0;
  Term term;
};

Hash checksum_of(Bytes bytes) {
  Hash hash;
  SHA256(bytes.data(), bytes.size(), hash.data());
  return hash;
}

}  // namespace

void write_promise_file(Disk& disk, const Promise& promise) {
  Buffer file(sizeof(Hash));
  append(file, bytes_of(FileHeader{.text_bytes = static_cast<uint32_t>(promise.text.size()),
                                   .term = promise.term}));
  append(file, bytes_of_text(promise.text));
  copy_bytes(checksum_of(Bytes(file).subspan(sizeof(Hash))), file.data());
  disk.create(kName, file);
}

std::optional<Promise> read_promise_file(Disk& disk) {
  if (std::ranges::count(disk.list(), kName) == 0) return std::nullopt;
  Buffer file(std::min<uint64_t>(disk.size(kName), kMaxFileBytes));
  if (!disk.read(kName, 0, file)) file.clear();
  Reader reader(file);
  const Hash checksum = reader.take<Hash>().value_or(Hash{});
  const bool is_sound = checksum == checksum_of(reader.rest());
  const std::optional<FileHeader> header = reader.take<FileHeader>();
  if (is_sound && header && header->version > kVersion)
    throw Unusable(Condition::kTooNew, "A later release wrote this seat's promise.");
  if (!is_sound || !header || header->magic != kMagic || header->text_bytes != reader.rest().size())
    throw Unusable(Condition::kDamaged, "This seat's promise is damaged.");
  return Promise{header->term, {reader.rest().begin(), reader.rest().end()}};
}

}  // namespace abreast::store
