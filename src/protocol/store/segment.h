// One file of a store: a header, and then sealed frames. docs/internals/store-format.md has the
// layout.
#pragma once

#include <memory>

#include "base/error.h"
#include "protocol/checkpoint/worker_pool.h"
#include "protocol/store/disk.h"
#include "protocol/store/state.h"

struct evp_cipher_ctx_st;

namespace abreast::store {

inline constexpr uint32_t kFormatVersion = 1;
// Frames begin at multiples of this, so no write touches a sector that has been synced.
inline constexpr size_t kBlockBytes = 4096;
inline constexpr size_t kMaxFrameBodyBytes = 64 << 20;
inline constexpr size_t kTagBytes = 16;  // GCM's, after each sealed body

using Salt = std::array<uint8_t, 32>;
Salt fresh_salt();

// The disk's contents are not a state that can be used.
class Unusable : public Error {
 public:
  Unusable(Condition why, const std::string& sentence) : Error(sentence), condition(why) {}
  Condition condition;
};

struct SegmentName {
  uint64_t lineage = 0;
  uint64_t number = 0;  // from 1

  std::string text() const;
  static std::optional<SegmentName> parse(const std::string& text);
};

// The end of a frame.
struct Place {
  uint64_t segment = 0;  // 0 for none
  uint64_t offset = 0;
  Salt salt{};  // that segment's, so that no other of its number passes for it

  bool operator==(const Place&) const = default;
};

struct SegmentLinks {
  Place previous;  // where the log was when this segment took over. None if a log begins here
  Place commit;    // the last, when this segment was made
};

// AES-256-GCM, under the subkey of one segment.
class FrameCipher {
 public:
  FrameCipher(const Key& key, const Salt& salt);

  // `offset` must be another at each call. The tag follows the sealed body.
  void seal(uint64_t offset, Bytes header, Bytes body, uint8_t* out);
  [[nodiscard]] bool open(uint64_t offset, Bytes header, MutableBytes body, Bytes tag);

 private:
  void begin(uint64_t offset, Bytes header, bool seals);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

// After a call has thrown, it must not be used again.
class SegmentWriter {
 public:
  // Creates the file, with a fresh subkey. `disk` must outlive it.
  SegmentWriter(Disk& disk, const Key& key, SegmentName name, const SegmentLinks& links);

  void append(Bytes body);
  void sync();
  const Place& end() const { return end_; }
  uint64_t unsynced_bytes() const { return end_.offset - synced_bytes_; }

 private:
  Disk& disk_;
  const std::string name_;
  Place end_;
  FrameCipher cipher_;
  uint64_t synced_bytes_ = kBlockBytes;
  Buffer frame_;
};

class SegmentReader {
 public:
  struct Frame {
    Bytes body;
    uint64_t end = 0;
    uint64_t synced_bytes = 0;  // of the file, when this was written
  };

  // Throws Unusable unless the file has a sound header. `disk` must outlive it.
  SegmentReader(Disk& disk, const Key& key, SegmentName name);

  const SegmentLinks& links() const { return header_.links; }
  const Salt& salt() const { return header_.salt; }
  // Nothing unless a sound frame begins there. Its body lasts until the next call.
  std::optional<Frame> read(uint64_t offset);
  // Likewise the frames of a few MiB, and at least one, of those that end by `end`. Throws Unusable
  // unless they are sound.
  std::vector<Frame> read_some(uint64_t offset, uint64_t end, checkpoint::WorkerPool& pool);
  // Whether a later frame shows that the file had been synced beyond `offset`.
  bool was_synced_beyond(uint64_t offset);
  Unusable damage_at(uint64_t offset) const;

 private:
  struct Header {
    Salt salt{};
    SegmentLinks links;
  };
  Header read_header(const Key& key, SegmentName name) const;

  Disk& disk_;
  const std::string name_;
  const Header header_;
  std::vector<FrameCipher> ciphers_;  // one for each worker
  Buffer frame_;
};

}  // namespace abreast::store
