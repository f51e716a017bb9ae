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
#include <boost/container/deque.hpp>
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
requires(kFields <= 32) using HeaderFields = std::array<uint32_t, kFields>;

// At both ends a new context starts out like the last one: most fields are the same.
template <size_t kFields>
class HeaderCompressor {
 public:
  using Header = HeaderFields<kFields>;

  // Clients choose their connections' names, so `hash_key` must be one that they can't guess.
  explicit HeaderCompressor(uint64_t hash_key) : contexts_(hash_key) {}

  // Called well before put(), it spares that a cache miss.
  void prefetch(uint64_t connection) const { contexts_.prefetch(connection); }

  void put(Buffer& out, uint64_t connection, const Header& header, Bytes payload) {
    auto& [context, last] = context_of(connection);
    uint32_t mask = 0;
#pragma GCC unroll 32
    for (size_t field = 0; field < kFields; ++field) {
      mask |= uint32_t{header[field] != last[field]} << field;
    }
    std::array<uint8_t, (3 + kFields) * kMostVarintBytes> entry;
    uint8_t* end = store_varint(entry.data(), context);
    end = store_varint(end, static_cast<uint32_t>(payload.size()));
    end = store_varint(end, mask);
    for (; mask != 0; mask &= mask - 1) {
      int field = std::countr_zero(mask);
      end = store_varint(end, zigzag(header[field] - last[field]));
    }
    append(out, {entry.data(), end});
    append(out, payload);
    last = header;
    last[0] += payload.size();
  }

 private:
  struct Context {
    uint32_t number;
    Header last;
  };

  Context& context_of(uint64_t connection) {
    if (Context* known = contexts_.find(connection)) [[likely]]
      return *known;
    Context context{std::exchange(next_context_, (next_context_ + 1) % kMaxContexts)};
    if (context.number < owners_.size()) {
      const uint64_t owner = std::exchange(owners_[context.number], connection);
      context.last = contexts_.find(owner)->last;
      contexts_.erase(owner);
    } else {
      if (!owners_.empty()) context.last = contexts_.find(owners_.back())->last;
      owners_.push_back(connection);
    }
    return contexts_.set(connection, context);
  }

  ShardedMap<uint64_t, Context> contexts_;
  std::deque<uint64_t> owners_;  // by context
  uint32_t next_context_ = 0;
};

template <size_t kFields>
class HeaderExpander {
 public:
  using Header = HeaderFields<kFields>;
  struct Entry {
    Header header;
    Bytes payload;
  };

  // Spares take() its cache misses for these entries, which need not be sound.
  void prefetch(Bytes entries) const {
    for (Reader reader(entries); auto context = take_varint(reader);) {
      if (*context < contexts_.size()) prefetch_to_write(&contexts_[*context], sizeof(Header));
      const uint32_t length = take_varint(reader).value_or(0);
      for (uint32_t left = take_varint(reader).value_or(0); left != 0; left &= left - 1)
        take_varint(reader);
      if (!reader.take_bytes(length)) return;
    }
  }

  // Gives nothing if the entry is malformed, and is of no more use after that.
  std::optional<Entry> take(Reader& reader) {
    auto context = take_varint(reader);
    auto length = take_varint(reader);
    auto mask = take_varint(reader);
    if (!context || !length || !mask || *context > contexts_.size() || *context >= kMaxContexts ||
        static_cast<size_t>(std::bit_width(*mask)) > kFields) {
      return std::nullopt;
    }
    if (*context == contexts_.size())
      contexts_.push_back(contexts_.empty() ? Header{} : Header(contexts_.back()));
    Header& last = contexts_[*context];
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
  // Unlike a vector it never stops to copy them all. With large blocks, their list stays cached.
  using LargeBlocks = boost::container::deque_options_t<boost::container::block_size<256>>;
  boost::container::deque<Header, void, LargeBlocks> contexts_;
};

}  // namespace abreast::replica
