// Changes one key in the text of a configuration, and keeps all else as it was written.
#pragma once

#include <optional>
#include <string>

#include "config/config.h"

namespace abreast::config {

// `key` is like "link.address", and `value` is TOML. Nothing removes the key.
// Throws Error if the text is not TOML, or is laid out so that the key can't be changed by lines.
std::string with_key(const Source& source, const std::string& key,
                     const std::optional<std::string>& value);

}  // namespace abreast::config
