#include "guest/core/code_copies.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "guest/core/kernel.h"

namespace abreast::guest {
namespace {

// What Linux puts around a memfd's name.
constexpr std::string_view kBeforeName = "/memfd:";
constexpr std::string_view kAfterName = " (deleted)";
constexpr size_t kMostBytesOfName = 249;
constexpr const char* kCopying = "copy its code";

}  // namespace

void replace_with_copy(uintptr_t begin, uintptr_t end, int protection, std::string_view path,
                       uint64_t offset) {
  if (protection == PROT_NONE || path.starts_with(kBeforeName)) return;
  if (path.size() > kMostBytesOfName) path.remove_prefix(path.rfind('/') + 1);
  std::array<char, kMostBytesOfName + 1> name{};
  std::ranges::copy(path.substr(0, kMostBytesOfName), name.begin());
  const long fd = or_die(kernel(SYS_memfd_create, name.data(), MFD_CLOEXEC), kCopying);
  or_die(kernel(SYS_mprotect, begin, end - begin, protection | PROT_READ), kCopying);
  for (uintptr_t at = begin; at < end;)
    at += or_die(kernel(SYS_pwrite64, fd, at, end - at, offset + at - begin), kCopying);
  or_die(kernel(SYS_mmap, begin, end - begin, protection, MAP_PRIVATE | MAP_FIXED, fd, offset),
         kCopying);
  kernel(SYS_close, fd);
}

size_t restore_paths_of_copies(MutableBytes lines) {
  size_t kept = 0;
  auto keep = [&](std::string_view part) {
    for (const char letter : part) lines[kept++] = letter;
  };
  for (std::string_view rest(reinterpret_cast<char*>(lines.data()), lines.size()); !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    const std::string_view ending = rest.substr(line.size(), 1);
    rest.remove_prefix(line.size() + ending.size());
    const std::string_view fields = line.substr(0, line.find('/'));
    std::string_view path = line.substr(fields.size());
    if (path.starts_with("/memfd:/") && path.ends_with(kAfterName)) {
      path.remove_prefix(kBeforeName.size());
      path.remove_suffix(kAfterName.size());
    }
    keep(fields);
    keep(path);
    keep(ending);
  }
  return kept;
}

}  // namespace abreast::guest
