#include "config/document.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace abreast::config {
namespace {

bool is_control(unsigned char letter) { return letter < ' '; }

bool is_name_letter(unsigned char letter) {
  return std::isalnum(letter) != 0 || letter == '.' || letter == '_' || letter == '-';
}

// A message quotes the file, and is still to be one line.
[[noreturn]] void complain(const std::string& place, std::string complaint) {
  std::ranges::replace_if(complaint, is_control, '?');
  throw Error(fmt::format("{}: {}.", place, complaint));
}

}  // namespace

void Key::must(bool holds, std::string_view demand) const {
  if (!holds) complain(place_, fmt::format("{} must {}", name_, demand));
}

std::string Key::string() const {
  must(node_->is_string(), "be a string in quotes");
  std::string value = node_->as_string()->get();
  must(!value.empty(), "not be empty");
  must(std::ranges::none_of(value, is_control), "not contain control characters");
  return value;
}

int64_t Key::integer(int64_t least, int64_t most) const {
  std::optional<int64_t> value = node_->value_exact<int64_t>();
  must(value && *value >= least && *value <= most,
       fmt::format("be a whole number from {} to {}", least, most));
  return *value;
}

size_t Key::index_among(std::initializer_list<std::string_view> words) const {
  const auto* found = std::ranges::find(words, string());
  must(found != words.end(), fmt::format("be \"{}\"", fmt::join(words, "\" or \"")));
  return found - words.begin();
}

void Key::text(std::string& target, size_t max_bytes) const {
  if (!present()) return;
  target = string();
  must(target.size() <= max_bytes, fmt::format("be at most {} bytes long", max_bytes));
}

void Key::name(std::string& target, size_t max_bytes) const {
  text(target, max_bytes);
  must(std::ranges::all_of(target, is_name_letter), "be made of letters, digits, '.', '_' and '-'");
}

void Key::texts(std::vector<std::string>& target) const {
  if (!present()) return;
  must(node_->is_array(), "be a list of strings");
  target.clear();
  for (const toml::node& item : *node_->as_array()) {
    must(item.is_string(), "be a list of strings");
    target.push_back(item.as_string()->get());
    must(target.back().find('\0') == std::string::npos, "not contain a zero byte");
  }
}

void Key::path(Path& target) const {
  if (present()) target = folder_ / string();
}

void Key::flag(bool& target) const {
  if (!present()) return;
  must(node_->is_boolean(), "be true or false");
  target = node_->as_boolean()->get();
}

void Key::number(size_t& target, size_t least, size_t most) const {
  if (present()) target = integer(static_cast<int64_t>(least), static_cast<int64_t>(most));
}

void Key::address(std::optional<wire::Ipv4Address>& target) const {
  if (!present()) return;
  target = wire::Ipv4Address::parse(string());
  must(target && target->value != 0, "be an IPv4 address, such as \"198.18.0.10\"");
}

void Key::address(wire::Ipv4Address& target) const {
  std::optional<wire::Ipv4Address> parsed;
  address(parsed);
  target = parsed.value_or(target);
}

void Key::address(SocketAddress& target) const {
  if (!present()) return;
  std::optional<SocketAddress> parsed = SocketAddress::parse(string());
  must(parsed && parsed->host.value != 0,
       "be an IPv4 address and a port that peers can dial, such as \"198.18.1.1:7400\"");
  target = *parsed;
}

Document::Document(std::string_view text, Path file) : file_(std::move(file)) {
  try {
    root_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    complain(place(error.source()), fmt::format("this is not TOML ({})", error.description()));
  }
}

std::string Document::place(const toml::source_region& source) const {
  return fmt::format("{}:{}", file_.string(), std::max<size_t>(source.begin.line, 1));
}

Key Document::optional(const std::string& name) {
  std::string section_name = name.substr(0, name.find('.'));
  known_sections_.insert(section_name);
  known_keys_.insert(name);

  const toml::node* section = root_.get(section_name);
  if (section != nullptr && !section->is_table()) {
    complain(place(section->source()), fmt::format("{0} must be a section, [{0}]", section_name));
  }
  Key key;
  key.node_ = root_.at_path(name).node();
  key.name_ = name;
  key.folder_ = file_.parent_path();
  const toml::node* nearest = key.present() ? key.node_ : section;
  key.place_ = place(nearest != nullptr ? nearest->source() : root_.source());
  return key;
}

Key Document::required(const std::string& name) {
  Key key = optional(name);
  if (!key.present() && !first_missing_) first_missing_ = key;
  return key;
}

void Document::check_keys() const {
  for (const auto& [section_name, section] : root_) {
    if (!known_sections_.contains(std::string(section_name.str()))) {
      complain(place(section_name.source()),
               fmt::format("there is no section called [{}]", section_name.str()));
    }
    for (const auto& [key, value] : *section.as_table()) {
      std::string name = fmt::format("{}.{}", section_name.str(), key.str());
      if (!known_keys_.contains(name)) {
        complain(place(key.source()), "there is no key called " + name);
      }
    }
  }
  if (first_missing_) first_missing_->must(false, "be given");
}

}  // namespace abreast::config
