// For the two files that put records into JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "replica/record.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, address, incarnation)

void to_json(nlohmann::json& json, const Record& record);
void from_json(const nlohmann::json& json, Record& record);

template <typename T, typename Text>
std::optional<T> parse_json(const Text& text) {
  try {
    return nlohmann::json::parse(text.begin(), text.end()).template get<T>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace abreast::replica
