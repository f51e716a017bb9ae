// For the files that put records into JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/membership/record.h"

namespace abreast::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Position, restoration, epoch, batch)

}  // namespace abreast::store

namespace abreast::replica {

void to_json(nlohmann::json& json, const Member& member);
void from_json(const nlohmann::json& json, Member& member);
void to_json(nlohmann::json& json, const Record& record);
void from_json(const nlohmann::json& json, Record& record);

template <typename T, typename Text>
std::optional<T> parse_json(const Text& text) {
  // We write only whole numbers, and the library would cast any other without looking at its size.
  bool whole = true;
  auto look = [&](int /*depth*/, nlohmann::json::parse_event_t /*event*/, nlohmann::json& value) {
    whole &= !value.is_number_float();
    return true;
  };
  try {
    nlohmann::json json = nlohmann::json::parse(text.begin(), text.end(), look);
    return whole ? std::optional(json.get<T>()) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace abreast::replica
