#include "sim/script.h"

#include <cmath>
#include <fstream>
#include <sstream>

namespace abreast::sim {

static std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

Script::Script(std::string_view text) {
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) add(line);
}

Script Script::load(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::invalid_argument(fmt::format("{} can't be read.", path));
  return Script(std::string(std::istreambuf_iterator<char>(file), {}));
}

void Script::add(std::string_view line) {
  line = trim(line.substr(0, line.find('#')));
  if (line.empty()) return;
  const size_t sign = line.find('=');
  if (sign == std::string_view::npos)
    throw std::invalid_argument(fmt::format("`{}` is not of the form `name = value`.", line));
  const std::string name(trim(line.substr(0, sign)));
  const std::string_view value = trim(line.substr(sign + 1));
  if (name != "seed") {
    given_[name] = value;
  } else if (!parse(value, seed_)) {
    throw std::invalid_argument(fmt::format("`{}` is no seed.", value));
  }
}

std::string Script::text() const {
  std::string text;
  for (const auto& [name, value] : made_) text += fmt::format("{} = {}\n", name, value);
  return text;
}

std::optional<std::string> Script::unused_name() const {
  for (const auto& [name, value] : given_) {
    if (std::ranges::count(made_, name, &decltype(made_)::value_type::first) == 0) return name;
  }
  return std::nullopt;
}

void Script::note(const std::string& name, std::string value) {
  const auto made = std::ranges::find(made_, name, &decltype(made_)::value_type::first);
  if (made == made_.end()) {
    made_.emplace_back(name, std::move(value));
  } else {
    made->second = std::move(value);
  }
}

std::string Script::format(Duration value) {
  return fmt::format("{} ms", static_cast<double>(value.count()) / 1e6);
}

bool Script::parse(std::string_view text, std::string& value) {
  value = text;
  return true;
}

bool Script::parse(std::string_view text, bool& value) {
  value = text == "true";
  return value || text == "false";
}

bool Script::parse(std::string_view text, Duration& value) {
  double milliseconds = 0;
  if (!text.ends_with("ms") || !parse(trim(text.substr(0, text.size() - 2)), milliseconds))
    return false;
  value = Duration(std::llround(milliseconds * 1e6));
  return value >= Duration{};
}

}  // namespace abreast::sim
