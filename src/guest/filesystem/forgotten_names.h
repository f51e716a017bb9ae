// Removed names that are too many to keep, in a fixed size.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "base/digest.h"

namespace abreast::guest {

// It never loses a name, so in time it must take others for them. Two things keep that from hiding
// a file that somebody has deployed. Names are kept in generations, of which only the oldest ever
// fills, and that one speaks only of files older than itself. And a name must have the shape of
// one that was removed in its folder, while a server's own names have few shapes.
class ForgottenNames {
 public:
  static constexpr size_t kNamesInGeneration = 1 << 18;

  // The path with each run of letters and digits reduced to its length and the kinds that it has.
  static Digest shape_of(const Digest& folder, std::string_view name) {
    Digest shape = folder;
    std::array<uint16_t, 3> run{};  // its length, its kinds, and what ends it
    for (const unsigned char letter : name) {
      const int kind = kind_of(letter);
      if (kind != 0) {
        ++run[0];
        run[1] |= kind;
        continue;
      }
      run[2] = letter;
      shape = digest_of(bytes_of(run), shape);
      run = {};
    }
    return digest_of(bytes_of(run), shape);
  }

  void add(const Digest& path, const Digest& shape, int64_t removed_at_ns) {
    if (count_++ == kNamesInGeneration) begin_generation();
    shapes_.add(shape);
    current_.names.add(path);
    current_.until_ns = std::max(current_.until_ns, removed_at_ns);
  }

  // If it may have been removed: a time that is no earlier than that.
  std::optional<int64_t> removed_by_ns(const Digest& path, const Digest& shape) const {
    if (!shapes_.may_have(shape)) return std::nullopt;
    for (const Generation* generation : {&current_, &previous_, &oldest_}) {
      if (generation->names.may_have(path)) return generation->until_ns;
    }
    return std::nullopt;
  }

 private:
  // A Bloom filter. With a generation in it, it takes one other name in 10,000 for one of them.
  struct Filter {
    static constexpr size_t kWords = 1 << 18;

    void add(const Digest& key) { words[word_of(key)] |= bits_of(key); }
    bool may_have(const Digest& key) const {
      return (words[word_of(key)] & bits_of(key)) == bits_of(key);
    }
    static size_t word_of(const Digest& key) {
      return (key[0] | key[1] << 8 | key[2] << 16) % kWords;
    }
    static uint64_t bits_of(const Digest& key) {
      uint64_t bits = 0;
      for (uint8_t byte : std::span(key).last(5)) bits |= uint64_t{1} << byte % 64;
      return bits;
    }

    std::array<uint64_t, kWords> words{};
  };

  struct Generation {
    Filter names;
    int64_t until_ns = 0;
  };

  // A bit for digits, one for small letters and one for capitals. Not by the server's locale.
  static int kind_of(unsigned char letter) {
    if (letter >= '0' && letter <= '9') return 1;
    if (letter >= 'a' && letter <= 'z') return 2;
    return letter >= 'A' && letter <= 'Z' ? 4 : 0;
  }

  void begin_generation() {
    for (size_t word = 0; word < Filter::kWords; ++word) {
      oldest_.names.words[word] |= previous_.names.words[word];
    }
    oldest_.until_ns = previous_.until_ns;
    previous_ = current_;
    current_.names.words.fill(0);
    count_ = 1;
  }

  Filter shapes_;
  Generation current_;
  Generation previous_;
  Generation oldest_;
  size_t count_ = 0;  // in the current generation
};

}  // namespace abreast::guest
