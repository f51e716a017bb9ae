#include "guest/filesystem/name_files.h"

#include <fcntl.h>

#include <cstdio>

#include "guest/core/machine.h"
#include "guest/filesystem/regular_file.h"

namespace abreast::guest {
namespace {

[[nodiscard]] long add_line(Node& file, const char* before, wire::Ipv4Address address,
                            const char* after) {
  std::array<char, 64> line;
  const uint32_t value = address.value;
  const size_t length =
      std::snprintf(line.data(), line.size(), "\n%s%u.%u.%u.%u%s\n", before, value >> 24,
                    value >> 16 & 0xff, value >> 8 & 0xff, value & 0xff, after);
  return std::min(file.write({reinterpret_cast<const uint8_t*>(line.data()), length}, file.size()),
                  0L);
}

[[nodiscard]] long replace_name_servers(Node& file) {
  constexpr std::string_view kKeyword = "nameserver";
  const MutableBytes block = machine().file_block;
  const size_t length = std::max(file.read(block, 0), 0L);
  const std::string_view text(reinterpret_cast<const char*>(block.data()), length);
  for (size_t at = 0; (at = text.find(kKeyword, at)) != std::string_view::npos; ++at) {
    if (at != 0 && text[at - 1] != '\n') continue;
    if (const long count = file.write(bytes_of('#'), static_cast<int64_t>(at)); count < 0)
      return count;
  }
  for (wire::Ipv4Address server : control().name_servers) {
    if (long failure = server.value != 0 ? add_line(file, "nameserver ", server, "") : 0)
      return failure;
  }
  return 0;
}

}  // namespace

std::optional<long> open_name_file(const char* path, int flags) {
  if (path == nullptr || (flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH | O_DIRECTORY)) != 0)
    return std::nullopt;
  const bool is_hosts = std::strcmp(path, "/etc/hosts") == 0;
  if (!is_hosts &&
      (control().name_servers[0].value == 0 || std::strcmp(path, "/etc/resolv.conf") != 0))
    return std::nullopt;
  const HeldNode copy(new Node(S_IFREG | S_IRUSR | S_IRGRP | S_IROTH));
  copy->exempt_from_limit();
  if (long failure = read_whole(path, *copy); failure != 0 && failure != -ENOENT) return failure;
  const long failure = is_hosts ? add_line(*copy, "", {control().service_address}, " abreast")
                                : replace_name_servers(*copy);
  return failure != 0 ? failure : open_regular_file(*copy, flags);
}

}  // namespace abreast::guest
