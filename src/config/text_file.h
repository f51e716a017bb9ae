#pragma once

#include <filesystem>
#include <string>

namespace abreast::config {

void drop_byte_order_mark(std::string& text);

// The whole of a small file. Throws Error, calling the file `description`, if it can't be read.
std::string read_text_file(const std::filesystem::path& file, const std::string& description);

}  // namespace abreast::config
