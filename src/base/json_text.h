#pragma once

#include <string>

namespace abreast {

// Either kind of nlohmann's JSON, on one line. Its own dump() throws at a string that isn't UTF-8.
template <typename Json>
std::string json_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace abreast
