#include "guest/calls/exec/loader.h"

#include <bit>

#include "guest/calls/memory.h"
#include "guest/core/low_window.h"
#include "guest/core/protection.h"
#include "guest/core/window.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

using window::whole_pages;

// A segment where it is to be.
struct Placed {
  Placed(const Elf64_Phdr& segment, uintptr_t bias)
      : begin((bias + segment.p_vaddr) / kPageBytes * kPageBytes),
        file_end(segment.p_filesz == 0 ? begin : bias + segment.p_vaddr + segment.p_filesz),
        end(whole_pages(bias + segment.p_vaddr + segment.p_memsz)),
        offset(static_cast<int64_t>(segment.p_offset / kPageBytes * kPageBytes)),
        has_zeros(segment.p_memsz > segment.p_filesz),
        protection(((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) |
                   ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                   ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0)) {}

  uintptr_t begin;
  uintptr_t file_end;
  uintptr_t end;
  int64_t offset;  // of `begin`
  bool has_zeros;
  int protection;
};

bool is_loaded(const Elf64_Phdr& segment) {
  return segment.p_type == PT_LOAD && segment.p_memsz > 0;
}

// Stops at the first failure.
template <typename Work>
long for_each_segment(const ElfFile& elf, uintptr_t bias, Work work) {
  for (const Elf64_Phdr& segment : elf.segments) {
    if (const long result = is_loaded(segment) ? work(Placed(segment, bias)) : 0; result < 0)
      return result;
  }
  return 0;
}

long map_segment(const Placed& segment, int fd) {
  const uintptr_t zeros = whole_pages(segment.file_end);
  if (segment.file_end > segment.begin) {
    const long mapped = sys_mmap(segment.begin, zeros - segment.begin, segment.protection,
                                 MAP_PRIVATE | MAP_FIXED | MAP_DENYWRITE, fd, segment.offset);
    if (mapped < 0) return mapped;
    if (segment.has_zeros && (segment.protection & PROT_WRITE) != 0)
      std::memset(reinterpret_cast<void*>(segment.file_end), 0, zeros - segment.file_end);
  }
  if (zeros == segment.end) return 0;
  return sys_mmap(zeros, segment.end - zeros, segment.protection,
                  MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0);
}

long load_anywhere(const ElfFile& elf, int fd) {
  uintptr_t alignment = kPageBytes;
  for (const Elf64_Phdr& segment : elf.segments) {
    if (is_loaded(segment) && std::has_single_bit(segment.p_align))
      alignment = std::max(alignment, segment.p_align);
  }
  const long reserved = sys_mmap(0, elf.end - elf.begin + alignment - kPageBytes, PROT_NONE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved < 0) return reserved;
  const uintptr_t bias = (reserved - elf.begin + alignment - 1) & -alignment;
  const long failure =
      for_each_segment(elf, bias, [&](const Placed& segment) { return map_segment(segment, fd); });
  return failure != 0 ? failure : static_cast<long>(bias);
}

long load_low(const ElfFile& elf, int fd) {
  if (long failure = low_window::take(elf.begin, elf.end - elf.begin)) return failure;
  const long failure = for_each_segment(elf, 0, [&](const Placed& segment) {
    const size_t bytes = segment.file_end - segment.begin;
    const long count =
        sys_pread64(fd, reinterpret_cast<void*>(segment.begin), bytes, segment.offset);
    return count < 0 || static_cast<size_t>(count) == bytes ? count : -EIO;
  });
  if (failure != 0) return failure;
  protect_unmapped(elf.begin, elf.end - elf.begin);  // for the gaps between them
  return for_each_segment(elf, 0, [](const Placed& segment) {
    return set_protection(segment.begin, segment.end - segment.begin, segment.protection);
  });
}

}  // namespace

long load(const ElfFile& elf) {
  const long fd = install(elf.file.get(), 0);
  if (fd < 0) return fd;
  const long result = elf.is_position_independent() ? load_anywhere(elf, fd) : load_low(elf, fd);
  let_go_of(take_out(fd));
  return result;
}

}  // namespace abreast::guest
