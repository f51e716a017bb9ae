#include "daemon/loop/resident_code.h"

#include <link.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <span>
#include <sstream>

#include "base/descriptor.h"

namespace abreast::daemon {
namespace {

constexpr size_t kMostBytesOfName = 249;

// By a raw call, since a sanitizer would object to a read of the gaps between a library's objects.
void replace_with_copy(uintptr_t begin, size_t bytes, int protection, const std::string& path) {
  const Descriptor copy(memfd_create(path.substr(0, kMostBytesOfName).c_str(), MFD_CLOEXEC));
  if (!copy || std::cmp_not_equal(syscall(SYS_write, copy.get(), begin, bytes), bytes)) return;
  syscall(SYS_mmap, begin, bytes, protection, MAP_PRIVATE | MAP_FIXED, copy.get(), 0L);
}

}  // namespace

// Written pages too, since Linux throws those away when their file is emptied.
void run_copies_of_libraries() {
  std::error_code ignored;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", ignored);
  std::stringstream map;
  map << std::ifstream("/proc/self/maps").rdbuf();
  for (std::string line; std::getline(map, line);) {
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char dash = 0;
    std::string access;
    std::istringstream(line) >> std::hex >> begin >> dash >> end >> access;
    const std::string path = line.substr(std::min(line.find('/'), line.size()));
    if (path.empty() || path == program || !access.starts_with('r') || !access.ends_with('p'))
      continue;
    const int protection =
        PROT_READ | (access[1] == 'w' ? PROT_WRITE : 0) | (access[2] == 'x' ? PROT_EXEC : 0);
    replace_with_copy(begin, end - begin, protection, path);
  }
}

void keep_code_resident() {
  auto lock_segments = [](dl_phdr_info* binary, size_t, void* unlocked_bytes) {
    for (const ElfW(Phdr) & segment : std::span(binary->dlpi_phdr, binary->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD) continue;
      auto* start = reinterpret_cast<void*>(binary->dlpi_addr + segment.p_vaddr);
      if (mlock(start, segment.p_filesz) != 0) {
        *static_cast<size_t*>(unlocked_bytes) += segment.p_filesz;
      }
    }
    return 0;
  };
  size_t unlocked_bytes = 0;
  dl_iterate_phdr(lock_segments, &unlocked_bytes);
  if (unlocked_bytes > 0) {
    spdlog::warn(
        "{} KiB of code can't be locked in memory, so a stalled disk could delay a takeover. Raise "
        "LimitMEMLOCK.",
        unlocked_bytes >> 10);
  }
}

}  // namespace abreast::daemon
