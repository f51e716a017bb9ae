// A hash table that grows a small part at a time, and whose lookups can be prefetched.
//
// A single table of 100,000 connections takes over 15 ms to rehash, in which the main loop would
// send no heartbeat. A library's table takes two cache misses in a row for each lookup. Here an
// entry lies at or just after the place that its key alone gives.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>
#include <vector>

#include "base/keyed_hasher.h"
#include "base/prefetch.h"

namespace abreast {

// A `Key` has 64 bits.
template <Plain Key, typename Value>
class ShardedMap {
 public:
  explicit ShardedMap(uint64_t hash_key = 0) : hasher_{hash_key} {}

  size_t size() const { return size_ + (of_zero_ ? 1 : 0); }

  void prefetch(const Key& key) const {
    const size_t hash = hasher_(bits_of(key));
    const Shard& shard = shards_[hash % kShards];
    prefetch_to_write(&shard.entries[shard.home_of(hash)], 2 * sizeof(Entry));
  }

  // Null if there is none. Any change of the map may move it.
  const Value* find(const Key& key) const {
    const uint64_t bits = bits_of(key);
    if (bits == 0) return of_zero_ ? &*of_zero_ : nullptr;
    const size_t hash = hasher_(bits);
    const Shard& shard = shards_[hash % kShards];
    const Entry& entry = shard.entries[shard.place_of(bits, hash)];
    return entry.key == 0 ? nullptr : &entry.value;
  }
  Value* find(const Key& key) { return const_cast<Value*>(std::as_const(*this).find(key)); }

  Value& set(const Key& key, Value value) {
    if (Value* known = find(key)) return *known = value;
    const uint64_t bits = bits_of(key);
    if (bits == 0) return of_zero_.emplace(value);
    const size_t hash = hasher_(bits);
    Shard& shard = shards_[hash % kShards];
    ++size_;
    if (++shard.used * kEntriesForEachUsed > shard.entries.size()) grow(shard);
    return (shard.entries[shard.place_of(bits, hash)] = {bits, value}).value;
  }

  void erase(const Key& key) {
    const uint64_t bits = bits_of(key);
    if (bits == 0) return of_zero_.reset();
    const size_t hash = hasher_(bits);
    Shard& shard = shards_[hash % kShards];
    size_t gap = shard.place_of(bits, hash);
    if (shard.entries[gap].key == 0) return;
    --size_;
    --shard.used;
    // No entry may be left with a gap between it and its home.
    for (size_t at = shard.wrap(gap + 1); shard.entries[at].key != 0; at = shard.wrap(at + 1)) {
      const size_t home = shard.home_of(hasher_(shard.entries[at].key));
      if (shard.wrap(at - home) < shard.wrap(at - gap)) continue;
      shard.entries[gap] = shard.entries[at];
      gap = at;
    }
    shard.entries[gap].key = 0;
  }

  template <typename Visit>
  void for_each_value(Visit visit) const {
    if (of_zero_) visit(*of_zero_);
    for (const Shard& shard : shards_) {
      for (const auto& [key, value] : shard.entries) {
        if (key != 0) visit(value);
      }
    }
  }

 private:
  static constexpr size_t kShards = 32;
  static constexpr size_t kEntriesForEachUsed = 2;  // at least

  struct Entry {
    uint64_t key = 0;  // 0 if it is free
    Value value{};
  };
  struct Shard {
    size_t wrap(size_t place) const { return place & mask; }
    size_t home_of(size_t hash) const { return wrap(hash / kShards); }
    // Where the key is, or else would go.
    size_t place_of(uint64_t key, size_t hash) const {
      size_t place = home_of(hash);
      while (entries[place].key != key && entries[place].key != 0) place = wrap(place + 1);
      return place;
    }

    std::vector<Entry> entries = std::vector<Entry>(1);
    size_t mask = 0;
    size_t used = 0;
  };

  static uint64_t bits_of(const Key& key) { return std::bit_cast<uint64_t>(key); }

  void grow(Shard& shard) {
    const auto old = std::exchange(shard.entries, std::vector<Entry>(2 * shard.entries.size()));
    shard.mask = shard.entries.size() - 1;
    for (const Entry& entry : old) {
      if (entry.key != 0) shard.entries[shard.place_of(entry.key, hasher_(entry.key))] = entry;
    }
  }

  KeyedHasher hasher_;
  std::array<Shard, kShards> shards_;
  std::optional<Value> of_zero_;
  size_t size_ = 0;  // of the shards
};

}  // namespace abreast
