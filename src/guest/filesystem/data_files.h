// Names the machine's files that the server opens while it serves. Each twin reads its own copy of
// such a file, so it is input that isn't replicated: journal/data-belongs-in-a-volume.md.
#pragma once

#include <string_view>

namespace abreast::guest::data_files {

// Code, and what the system's libraries look up, is left out. It writes nothing to the image.
void note_open(std::string_view path);

}  // namespace abreast::guest::data_files
