#include "guest/filesystem/regular_file.h"

#include <elf.h>
#include <sys/auxv.h>

#include <algorithm>

#include "guest/core/code_copies.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

class RegularFile final : public StoredFile {
 public:
  using StoredFile::StoredFile;

  long read_at(MutableBytes destination, int64_t offset) override {
    return node().read(destination, offset);
  }
  long write_at(Bytes source, int64_t offset) override { return node().write(source, offset); }
  int64_t size() const override { return node().size(); }
  long resize(int64_t bytes) override { return node().resize(bytes); }
  long allocate(int64_t offset, int64_t end) override { return node().allocate(offset, end); }
  size_t unread_bytes() const override { return size() - std::min(position_, size()); }
};

// Some have no end, and the copy of a report counts against no limit.
constexpr int64_t kMaxReportBytes = 64 << 20;

// A guest that was started from copies runs one that names another loader: see io/launch/loading.h.
// Its memory has the true name.
[[nodiscard]] long restore_loaders_name(Node& program) {
  const std::span segments(reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR)),
                           getauxval(AT_PHNUM));
  const auto table = std::ranges::find(segments, PT_PHDR, &Elf64_Phdr::p_type);
  const auto name = std::ranges::find(segments, PT_INTERP, &Elf64_Phdr::p_type);
  if (table == segments.end() || name == segments.end()) return 0;
  const uintptr_t address = getauxval(AT_PHDR) - table->p_vaddr + name->p_vaddr;
  return std::min(
      program.write({reinterpret_cast<const uint8_t*>(address), name->p_filesz}, name->p_offset),
      0L);
}

}  // namespace

long read_whole(const char* name, Node& copy) {
  MutableBytes block = machine().file_block;
  long fd = kernel(SYS_open, name, O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (fd < 0) return fd;
  const std::string_view path = name;
  const bool is_map = path.starts_with("/proc/self/") && path.ends_with("maps");
  long result = 0;
  do {
    result = kernel(SYS_read, fd, block.data(), block.size());
    if (result > 0 && is_map)
      result = static_cast<long>(restore_paths_of_copies(block.first(result)));
    if (result > 0) result = copy.write(block.first(result), copy.size());
  } while (result > 0 && copy.size() <= kMaxReportBytes);
  kernel(SYS_close, fd);
  return result > 0 ? refuse("open", "a file in /proc or /sys can't exceed 64 MiB", EFBIG) : result;
}

long open_regular_file(Node& node, int flags) {
  return install(new RegularFile(node, flags), flags);
}

long open_report(const Place& place, int flags) {
  HeldNode copy(new Node(place.status.st_mode));
  copy->exempt_from_limit();
  const std::optional<long> made_up = make_up_report(place.path.view(), *copy);
  if (made_up.value_or(0) != 0) return *made_up;
  if (!made_up) {
    if (long failure = read_whole(place.path.for_kernel(), *copy)) return failure;
    if (long failure = place.path.view() == "/proc/self/exe" ? restore_loaders_name(*copy) : 0)
      return failure;
  }
  return open_regular_file(*copy, flags);
}

}  // namespace abreast::guest
