#include "config/text_file.h"

#include <fcntl.h>

#include "base/descriptor.h"
#include "base/error.h"

namespace abreast::config {

void drop_byte_order_mark(std::string& text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
}

std::string read_text_file(const std::filesystem::path& file, const std::string& description) {
  constexpr size_t kMaxFileBytes = 1 << 20;
  std::string action = "read " + description + " " + file.string();
  Descriptor source(or_throw(open(file.c_str(), O_RDONLY | O_CLOEXEC), action));
  std::string text;
  char chunk[4096];
  while (ssize_t count = or_throw(read(source.get(), chunk, sizeof chunk), action)) {
    text.append(chunk, count);
    if (text.size() > kMaxFileBytes) throw Error("Cannot " + action + ": it is over 1 MiB.");
  }
  drop_byte_order_mark(text);
  return text;
}

}  // namespace abreast::config
