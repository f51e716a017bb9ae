#include "config/edit.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include "base/error.h"

namespace abreast::config {
namespace {

// Of a line's start, counting from 1, or else of the text's end.
size_t offset_of(const std::string& text, size_t line) {
  size_t at = 0;
  for (; line > 1 && at < text.size(); --line) at = std::min(text.find('\n', at), text.size()) + 1;
  return std::min(at, text.size());
}

}  // namespace

std::string with_key(const Source& source, const std::string& key,
                     const std::optional<std::string>& value) {
  const std::string table_name = key.substr(0, key.find('.'));
  const std::string name = key.substr(table_name.size() + 1);
  std::string text(source.text);
  if (!text.ends_with('\n')) text += '\n';
  const std::string line = value ? fmt::format("{} = {}\n", name, *value) : "";
  try {
    toml::table wanted = toml::parse(text);
    const toml::table* table = wanted[table_name].as_table();
    if (const toml::node* old = table != nullptr ? table->get(name) : nullptr) {
      const size_t from = offset_of(text, old->source().begin.line);
      text.replace(from, offset_of(text, old->source().end.line + 1) - from, line);
    } else if (!value) {
      return text;
    } else if (table != nullptr) {
      text.insert(offset_of(text, table->source().begin.line + 1), line);
    } else {
      text += fmt::format("\n[{}]\n{}", table_name, line);
    }
    toml::table& changed = wanted.emplace<toml::table>(table_name).first->second.ref<toml::table>();
    changed.erase(name);
    if (value) changed.insert(name, *toml::parse(line).get(name));
    if (toml::parse(text) == wanted) return text;
  } catch (const toml::parse_error&) {  // NOLINT(bugprone-empty-catch): it is the same mistake
  }
  throw Error(fmt::format("Cannot change {} in {}. Give it a line of its own, under [{}].", key,
                          source.file.string(), table_name));
}

}  // namespace abreast::config
