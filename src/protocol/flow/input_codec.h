// A batch of input as it crosses the link. One encoder and one decoder last as long as a pair's
// roles do, and every batch must pass through both, in order.
#pragma once

#include "protocol/flow/header_compression.h"

namespace abreast::replica {

inline constexpr size_t kPacketFields = 19;

class InputEncoder {
 public:
  explicit InputEncoder(uint64_t hash_key) : packets_(hash_key) {}

  // `batch` must be sound. The result is valid until the next call.
  Bytes encode(Bytes batch);

 private:
  struct Entry {
    uint64_t connection;
    HeaderFields<kPacketFields> header;
    Bytes payload;
  };

  HeaderCompressor<kPacketFields> packets_;
  std::vector<Entry> entries_;
  Buffer encoded_;
};

class InputDecoder {
 public:
  // The very bytes that were encoded, valid until the next call. Nothing if `encoded` is malformed.
  std::optional<Bytes> decode(Bytes encoded);

 private:
  HeaderExpander<kPacketFields> packets_;
  Buffer batch_;
};

}  // namespace abreast::replica
