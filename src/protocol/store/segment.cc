#include "protocol/store/segment.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <charconv>

#include "base/check.h"

namespace abreast::store {
namespace {

static_assert(std::endian::native == std::endian::little);

using Hash = std::array<uint8_t, 32>;
constexpr std::array<uint8_t, 8> kMagic{'A', 'B', 'R', 'E', 'A', 'S', 'T', 'S'};
constexpr uint64_t kBytesReadAtOnce = 8 << 20;
constexpr size_t kDigits = 16;  // of each number in a name

// Then come its MAC, zeros, and at the block's end a checksum of all that. The magic, the version
// and the checksum have those places in every version.
struct FileHeader {
  std::array<uint8_t, 8> magic = kMagic;
  uint32_t version = kFormatVersion;
  uint32_t unused = 0;
  SegmentName name;
  Salt salt{};
  SegmentLinks links;
};
static_assert(sizeof(FileHeader) == 160);
constexpr size_t kChecksumAt = kBlockBytes - sizeof(Hash);

struct FrameHeader {
  uint64_t offset = 0;
  uint64_t synced_bytes = 0;
  uint64_t body_bytes = 0;

  bool may_begin_at(uint64_t place) const {
    return offset == place && body_bytes <= kMaxFrameBodyBytes;
  }
  uint64_t frame_bytes() const {
    return (sizeof(FrameHeader) + body_bytes + kTagBytes + kBlockBytes - 1) & -kBlockBytes;
  }
};

// HMAC-SHA-256. Each purpose has a first byte of its own.
Hash derive(const Key& key, uint8_t purpose, Bytes bytes) {
  Buffer input{purpose};
  append(input, bytes);
  Hash hash;
  ABREAST_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), input.data(), input.size(), hash.data(),
                     nullptr) != nullptr);
  return hash;
}

Hash mac_of(const FileHeader& header, const Key& key) { return derive(key, 'H', bytes_of(header)); }

Hash checksum_of(Bytes block) {
  Hash hash;
  SHA256(block.data(), kChecksumAt, hash.data());
  return hash;
}

// Decrypts, in place, the frame of which `rest` is all but the header.
std::optional<SegmentReader::Frame> open_frame(FrameCipher& cipher, const FrameHeader& header,
                                               MutableBytes rest) {
  const MutableBytes body = rest.first(header.body_bytes);
  if (!cipher.open(header.offset, bytes_of(header), body, rest.subspan(body.size(), kTagBytes)))
    return std::nullopt;
  return SegmentReader::Frame{body, header.offset + header.frame_bytes(), header.synced_bytes};
}

}  // namespace

Salt fresh_salt() {
  Salt salt;
  ABREAST_CHECK(RAND_bytes(salt.data(), salt.size()) == 1);
  return salt;
}

std::string SegmentName::text() const {
  return fmt::format("{:016x}-{:016x}.log", lineage, number);
}

std::optional<SegmentName> SegmentName::parse(const std::string& text) {
  SegmentName name;
  if (text.size() != name.text().size()) return std::nullopt;
  std::from_chars(&text[0], &text[kDigits], name.lineage, 16);
  std::from_chars(&text[kDigits + 1], &text[2 * kDigits + 1], name.number, 16);
  return name.text() == text ? std::optional(name) : std::nullopt;
}

FrameCipher::FrameCipher(const Key& key, const Salt& salt)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  Hash subkey = derive(key, 'K', salt);
  ABREAST_CHECK(context_ && EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                              subkey.data(), nullptr, 1) == 1);
  OPENSSL_cleanse(subkey.data(), subkey.size());
}

void FrameCipher::begin(uint64_t offset, Bytes header, bool seals) {
  std::array<uint8_t, 12> nonce{};
  copy_bytes(bytes_of(offset), nonce.data());
  int count = 0;
  ABREAST_CHECK(
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), seals) == 1 &&
      EVP_CipherUpdate(context_.get(), nullptr, &count, header.data(), header.size()) == 1);
}

void FrameCipher::seal(uint64_t offset, Bytes header, Bytes body, uint8_t* out) {
  begin(offset, header, true);
  EVP_CIPHER_CTX* context = context_.get();
  uint8_t* tag = out + body.size();
  int count = 0;
  ABREAST_CHECK(EVP_CipherUpdate(context, out, &count, body.data(), body.size()) == 1 &&
                EVP_CipherFinal_ex(context, tag, &count) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

bool FrameCipher::open(uint64_t offset, Bytes header, MutableBytes body, Bytes tag) {
  begin(offset, header, false);
  EVP_CIPHER_CTX* context = context_.get();
  int count = 0;
  return EVP_CipherUpdate(context, body.data(), &count, body.data(), body.size()) == 1 &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, tag.size(),
                             const_cast<uint8_t*>(tag.data())) == 1 &&
         EVP_CipherFinal_ex(context, body.data() + body.size(), &count) == 1;
}

SegmentWriter::SegmentWriter(Disk& disk, const Key& key, SegmentName name,
                             const SegmentLinks& links)
    : disk_(disk),
      name_(name.text()),
      end_{name.number, kBlockBytes, fresh_salt()},
      cipher_(key, end_.salt) {
  const FileHeader header{.name = name, .salt = end_.salt, .links = links};
  Buffer block(kBlockBytes);
  copy_bytes(mac_of(header, key), copy_bytes(bytes_of(header), block.data()));
  copy_bytes(checksum_of(block), &block[kChecksumAt]);
  disk_.create(name_, block);
}

void SegmentWriter::append(Bytes body) {
  ABREAST_CHECK(body.size() <= kMaxFrameBodyBytes);
  const FrameHeader header{end_.offset, synced_bytes_, body.size()};
  frame_.resize(sizeof header + body.size() + kTagBytes);
  cipher_.seal(header.offset, bytes_of(header), body, copy_bytes(bytes_of(header), frame_.data()));
  frame_.resize(header.frame_bytes());
  disk_.append(name_, frame_);
  end_.offset += frame_.size();
}

void SegmentWriter::sync() {
  if (unsynced_bytes() == 0) return;
  disk_.sync(name_);
  synced_bytes_ = end_.offset;
}

SegmentReader::SegmentReader(Disk& disk, const Key& key, SegmentName name)
    : disk_(disk), name_(name.text()), header_(read_header(key, name)) {
  while (ciphers_.size() < checkpoint::WorkerPool::kMaxWorkers) ciphers_.emplace_back(key, salt());
}

SegmentReader::Header SegmentReader::read_header(const Key& key, SegmentName name) const {
  Buffer block(kBlockBytes);
  if (!disk_.read(name_, 0, block)) throw damage_at(0);
  Reader reader(block);
  const FileHeader header = reader.take<FileHeader>().value_or(FileHeader{});
  const Hash mac = reader.take<Hash>().value_or(Hash{});
  if (header.magic != kMagic ||
      !std::ranges::equal(checksum_of(block), Bytes(block).subspan(kChecksumAt))) {
    throw damage_at(0);
  }
  if (header.version > kFormatVersion) {
    throw Unusable(
        Condition::kTooNew,
        fmt::format("{} is of version {}, which a later release wrote.", name_, header.version));
  }
  if (CRYPTO_memcmp(mac.data(), mac_of(header, key).data(), mac.size()) != 0)
    throw Unusable(Condition::kWrongKey, fmt::format("{} was written with another key.", name_));
  if (header.name.text() != name.text()) throw damage_at(0);
  return {header.salt, header.links};
}

std::optional<SegmentReader::Frame> SegmentReader::read(uint64_t offset) {
  FrameHeader header;
  if (!disk_.read(name_, offset, {reinterpret_cast<uint8_t*>(&header), sizeof header}) ||
      !header.may_begin_at(offset)) {
    return std::nullopt;
  }
  const size_t bytes = header.frame_bytes() - sizeof header;
  if (frame_.size() < bytes) frame_.resize(bytes);
  const MutableBytes rest = MutableBytes(frame_).first(bytes);
  if (!disk_.read(name_, offset + sizeof header, rest)) return std::nullopt;
  return open_frame(ciphers_.front(), header, rest);
}

std::vector<SegmentReader::Frame> SegmentReader::read_some(uint64_t offset, uint64_t end,
                                                           checkpoint::WorkerPool& pool) {
  frame_.resize(std::min(end - offset, kBytesReadAtOnce));
  const MutableBytes all(frame_);
  const size_t blocks = all.size() / kBlockBytes;
  pool.run(blocks, [&](checkpoint::Share share) {
    const size_t first = all.size() * share.worker / share.workers;
    const size_t count = all.size() * (share.worker + 1) / share.workers - first;
    if (!disk_.read(name_, offset + first, all.subspan(first, count)))
      throw damage_at(offset + first);
  });

  std::vector<FrameHeader> headers;
  for (size_t at = 0; at < all.size(); at += headers.back().frame_bytes()) {
    const auto header = Reader(all.subspan(at)).take<FrameHeader>().value_or(FrameHeader{});
    if (!header.may_begin_at(offset + at)) throw damage_at(offset + at);
    if (header.frame_bytes() > all.size() - at) break;
    headers.push_back(header);
  }
  auto sound = [&](const std::optional<Frame>& frame, uint64_t at) {
    if (!frame) throw damage_at(at);
    return *frame;
  };
  if (headers.empty()) return {sound(read(offset), offset)};

  std::vector<Frame> frames(headers.size());
  pool.run(blocks, [&](checkpoint::Share share) {
    for (size_t index = share.worker; index < headers.size(); index += share.workers) {
      const FrameHeader& header = headers[index];
      const MutableBytes rest = all.subspan(header.offset - offset + sizeof header);
      frames[index] = sound(open_frame(ciphers_[share.worker], header, rest), header.offset);
    }
  });
  return frames;
}

bool SegmentReader::was_synced_beyond(uint64_t offset) {
  const uint64_t size = disk_.size(name_);
  for (uint64_t at = offset + kBlockBytes; at < size;) {
    const std::optional<Frame> frame = read(at);
    if (frame && frame->synced_bytes > offset) return true;
    at = frame ? frame->end : at + kBlockBytes;
  }
  return false;
}

Unusable SegmentReader::damage_at(uint64_t offset) const {
  return {Condition::kDamaged, fmt::format("{} is damaged at byte {}.", name_, offset)};
}

}  // namespace abreast::store
