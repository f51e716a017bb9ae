// Header compression for the link, after RFC 1144: a header crosses as its difference from the last
// one of the same connection, which is usually a few bytes.
//
// A header is an array of fields. The first is a sequence number, which is expected to advance by
// each payload's length. Those that change most often should come next, since the first seven take
// one byte of mask. The link is reliable and ordered, so the two ends never lose step.
//
//   context   which of the remembered headers this one is compared with
//   length    of the payload, which follows the entry
//   mask      a bit for each field that differs
//   deltas    one for each bit
//
// All four are varints. Only the compressor knows which connection has which context, so a wrong
// choice costs bytes and nothing else.
#pragma once

#include <array>
#include <bit>
#include <deque>
#include <utility>

#include "base/prefetch.h"
#include "base/sharded_map.h"
#include "base/varint.h"

namespace abreast::replica {

// Beyond this many connections, the contexts are used again in turn.
inline constexpr uint32_t kMaxContexts = 1 << 18;
// Headers that open or end a connection share this one's context. So a SYN flood takes no memory
// here, and no context from an established connection.
inline constexpr uint64_t kNoConnection = 0;

template <size_t kFields>
class HeaderContexts {
 public:
  using Header = std::array<uint32_t, kFields>;
  static_assert(kFields <= 32);

  uint32_t size() const { return static_cast<uint32_t>(headers_.size()); }

  // `context` may be the next new one, which starts out like the last: most fields are the same.
  Header& at(uint32_t context) {
    if (context == size())
      headers_.push_back(headers_.empty() ? Header{} : Header(headers_.back()));
    return headers_[context];
  }

 private:
  std::deque<Header> headers_;  // which, unlike a vector, never stops to copy them all
};

template <size_t kFields>
class HeaderCompressor {
 public:
  using Header = typename HeaderContexts<kFields>::Header;

  // Clients choose their connections' names, so `hash_key` must be one that they can't guess.
  explicit HeaderCompressor(uint64_t hash_key) : index_(hash_key) {}

  // Called for several headers before their put(), it lets their cache misses overlap.
  void prefetch(uint64_t connection) {
    if (const uint32_t* known = index_.find(connection))
      prefetch_to_write(&contexts_.at(*known), sizeof(Header));
  }

  void put(Buffer& out, uint64_t connection, const Header& header, Bytes payload) {
    const uint32_t context = context_of(connection);
    Header& last = contexts_.at(context);
    uint32_t mask = 0;
    for (size_t field = 0; field < kFields; ++field) {
      mask |= uint32_t{header[field] != last[field]} << field;
    }
    append_varint(out, context);
    append_varint(out, static_cast<uint32_t>(payload.size()));
    append_varint(out, mask);
    for (; mask != 0; mask &= mask - 1) {
      int field = std::countr_zero(mask);
      append_varint(out, zigzag(header[field] - last[field]));
    }
    append(out, payload);
    last = header;
    last[0] += payload.size();
  }

 private:
  uint32_t context_of(uint64_t connection) {
    if (const uint32_t* known = index_.find(connection)) return *known;
    const uint32_t context = next_context_;
    index_.set(connection, context);
    if (context < owners_.size()) {
      index_.erase(std::exchange(owners_[context], connection));
    } else {
      owners_.push_back(connection);
    }
    next_context_ = (context + 1) % kMaxContexts;
    return context;
  }

  HeaderContexts<kFields> contexts_;
  ShardedMap<uint64_t, uint32_t> index_;
  std::deque<uint64_t> owners_;  // by context
  uint32_t next_context_ = 0;
};

template <size_t kFields>
class HeaderExpander {
 public:
  using Header = typename HeaderContexts<kFields>::Header;
  struct Entry {
    Header header;
    Bytes payload;
  };

  // Gives nothing if the entry is malformed, and is of no more use after that.
  std::optional<Entry> take(Reader& reader) {
    auto context = take_varint(reader);
    auto length = take_varint(reader);
    auto mask = take_varint(reader);
    if (!context || !length || !mask || *context > contexts_.size() || *context >= kMaxContexts ||
        static_cast<size_t>(std::bit_width(*mask)) > kFields) {
      return std::nullopt;
    }
    Header& last = contexts_.at(*context);
    for (uint32_t left = *mask; left != 0; left &= left - 1) {
      auto delta = take_varint(reader);
      if (!delta) return std::nullopt;
      last[std::countr_zero(left)] += unzigzag(*delta);
    }
    auto payload = reader.take_bytes(*length);
    if (!payload) return std::nullopt;
    Entry entry{last, *payload};
    last[0] += *length;
    return entry;
  }

 private:
  HeaderContexts<kFields> contexts_;
};

}  // namespace abreast::replica
