// The secret from which all that a machine stores is encrypted. A service's machines share one.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "config/config.h"

namespace abreast::config {

// Wipes itself from memory when it ends.
struct StorageKey {
  std::array<uint8_t, 32> bytes{};

  StorageKey() = default;
  StorageKey(const StorageKey&) = default;
  StorageKey& operator=(const StorageKey&) = default;
  ~StorageKey();
};

// A fresh key as its sources hold it: 64 hexadecimal digits, and a newline.
std::string make_storage_key_text();

inline constexpr Duration kKeyCommandTimeout = 30s;

// What a command prints, up to a page. Throws Error, which names `purpose`, unless it succeeds.
std::string output_of(const std::vector<std::string>& command, const std::string& purpose,
                      Duration timeout = kKeyCommandTimeout);

// Fetches the key from the one source that `storage` names, which may take up to `timeout`.
// Throws Error, whose text never quotes what the source gave.
StorageKey load_storage_key(const Storage& storage, Duration timeout = kKeyCommandTimeout);

}  // namespace abreast::config
