// The choices that make a run what it is, by name: its scenario, and each of its faults.
//
// A seed means another run as soon as the protocol changes, since all draws come from one
// generator. A script doesn't: it overrules the draws that it names. What it leaves out is still
// drawn, and so is the noise: delays, packets' fates and the clients' whims. Overruled draws are
// made all the same, so a seed with the script of its own run replays that run exactly.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/time.h"

namespace abreast::sim {

class Script {
 public:
  Script() = default;
  // Lines of `name = value`, and comments that begin with #. Like pin(), it throws
  // std::invalid_argument for what it can't read.
  explicit Script(std::string_view text);
  static Script load(const std::string& path);

  // Takes one more line, which overrules any earlier one of that name.
  void add(std::string_view line);

  // Gives `value` the script's, if it has one, and notes the outcome. An enum needs a names_of().
  template <typename T>
  void pin(const std::string& name, T& value) {
    if (auto given = given_.find(name); given != given_.end() && !parse(given->second, value))
      throw std::invalid_argument(fmt::format("`{}` can't be `{}`.", name, given->second));
    note(name, format(value));
  }
  template <typename T>
  T choose(const std::string& name, T drawn) {
    pin(name, drawn);
    return drawn;
  }

  // The seed of the run from which it was written out.
  std::optional<uint64_t> seed() const { return seed_; }
  // The script of all choices so far.
  std::string text() const;
  // A name that was given and never asked for. It may be misspelt.
  std::optional<std::string> unused_name() const;

 private:
  void note(const std::string& name, std::string value);

  static std::string format(const std::string& value) { return value; }
  static std::string format(Duration value);
  template <typename T>
  static std::string format(const std::optional<T>& value) {
    return value ? format(*value) : "none";
  }
  template <typename T>
  static std::string format(T value) {
    if constexpr (std::is_enum_v<T>) {
      return names_of(value).at(static_cast<size_t>(value));
    } else {
      return fmt::format("{}", value);
    }
  }

  static bool parse(std::string_view text, std::string& value);
  static bool parse(std::string_view text, bool& value);
  static bool parse(std::string_view text, Duration& value);
  template <typename T>
  static bool parse(std::string_view text, std::optional<T>& value) {
    value.reset();
    return text == "none" || parse(text, value.emplace());
  }
  template <typename T>
  static bool parse(std::string_view text, T& value) {
    if constexpr (std::is_enum_v<T>) {
      const auto& names = names_of(value);
      const auto found = std::ranges::find(names, text);
      value = static_cast<T>(found - names.begin());
      return found != names.end();
    } else {
      const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
      return error == std::errc{} && end == text.data() + text.size();
    }
  }

  std::optional<uint64_t> seed_;
  std::map<std::string, std::string> given_;
  std::vector<std::pair<std::string, std::string>> made_;  // in the order of their first making
};

}  // namespace abreast::sim
