// The parts of /dev and /proc that the runtime plays itself.
#pragma once

#include <optional>
#include <string_view>

#include "guest/files/file.h"
#include "guest/filesystem/node.h"

namespace abreast::guest {

bool is_device(std::string_view path);
// The descriptor that a device such as /dev/stdout stands for.
std::optional<int> standard_stream_at(std::string_view path);
// For any other device.
File* open_device(std::string_view path);

// Descriptor 0 is empty; 1 and 2 go to the host's log.
void open_standard_streams();

// If `path` is one of the kernel's files whose truth would make twins differ or mislead the server,
// writes what a guest is told instead, and gives 0 or the failure.
[[nodiscard]] std::optional<long> make_up_report(std::string_view path, Node& report);

}  // namespace abreast::guest
