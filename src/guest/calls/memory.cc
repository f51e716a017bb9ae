#include "guest/calls/memory.h"

#include <sys/mman.h>

#include <boost/icl/interval_set.hpp>

#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/image_file.h"

namespace abreast::guest {
namespace {

using window::whole_pages;

// When the break can go no further, malloc carries on with mmap.
constexpr size_t kMaxBreakBytes = 32 << 20;

using Stretch = boost::icl::right_open_interval<uintptr_t>;
using Stretches = boost::icl::interval_set<uintptr_t, std::less, Stretch, heap::Allocator>;

// Mappings of files, and shared ones. Linux would find their contents again after MADV_DONTNEED.
Immortal<Stretches> backed;
size_t mapped_bytes = 0;
uintptr_t break_start = 0;
uintptr_t program_break = 0;

bool within_limit(size_t more_bytes) {
  return more_bytes <= control().memory_bytes - std::min(mapped_bytes, control().memory_bytes);
}

long map_anywhere(size_t bytes) {
  uintptr_t address = within_limit(bytes) ? window::take(bytes) : 0;
  if (address == 0) return refuse("mmap", "the server would exceed memory_mib", ENOMEM);
  mapped_bytes += bytes;
  return address;
}

long map_at(uintptr_t address, size_t bytes, bool replace) {
  if (address % kPageBytes != 0) return -EINVAL;
  if (!window::contains(address, bytes)) {
    return refuse("mmap", "a fixed address must lie in an earlier mapping", ENOMEM);
  }
  if (!replace && !window::is_free(address, bytes)) return -EEXIST;
  if (long failure = unshare_files(address, bytes)) return failure;
  if (long failure = set_protection(address, bytes, kReadWrite)) return failure;
  mapped_bytes += window::take_at(address, bytes);
  *backed -= Stretch(address, address + bytes);
  return address;
}

long copy_file(StoredFile& file, int64_t offset, MutableBytes destination) {
  while (!destination.empty()) {
    long count = file.read_at(destination, offset);
    if (count <= 0) return count;
    offset += count;
    destination = destination.subspan(count);
  }
  return 0;
}

long map_file(StoredFile& file, int64_t offset, MutableBytes mapping, bool shared) {
  if (long failure = copy_file(file, offset, mapping)) return failure;
  return shared && file.node() != nullptr ? share_file(*file.node(), mapping, offset) : 0;
}

}  // namespace

long sys_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, int64_t offset) {
  bytes = whole_pages(bytes);
  if (bytes == 0) return -EINVAL;
  bool shared = (flags & MAP_SHARED) != 0;
  StoredFile* file = nullptr;
  if ((flags & MAP_ANONYMOUS) == 0) {
    file = find_file_of<StoredFile>(fd);
    if (file == nullptr) return wrong_file(fd, ENODEV);
    if (offset < 0 || offset % kPageBytes != 0) return -EINVAL;
    bool writes = shared && (protection & PROT_WRITE) != 0;
    if (!file->may_read() || (writes && !file->may_write())) return -EACCES;
  }
  long mapped = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0
                    ? map_at(address, bytes, (flags & MAP_FIXED_NOREPLACE) == 0)
                    : map_anywhere(bytes);
  if (mapped < 0) return mapped;
  if (shared || file != nullptr) *backed += Stretch(mapped, mapped + bytes);
  MutableBytes mapping(reinterpret_cast<uint8_t*>(mapped), bytes);
  long failure = file != nullptr ? map_file(*file, offset, mapping, shared) : 0;
  if (failure == 0) failure = sys_mprotect(mapped, bytes, protection);
  if (failure == 0) return mapped;
  sys_munmap(mapped, bytes);
  return failure;
}

long sys_munmap(uintptr_t address, size_t bytes) {
  bytes = whole_pages(bytes);
  if (address % kPageBytes != 0 || bytes == 0) return -EINVAL;
  if (!window::contains(address, bytes)) return 0;
  if (long failure = unshare_files(address, bytes)) return failure;
  if (long failure = set_protection(address, bytes, kReadWrite)) return failure;
  *backed -= Stretch(address, address + bytes);
  mapped_bytes -= window::give_back(address, bytes);
  return 0;
}

long sys_mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags) {
  bytes = whole_pages(bytes);
  new_bytes = whole_pages(new_bytes);
  if ((flags & ~MREMAP_MAYMOVE) != 0) {
    return refuse("mremap", "only MREMAP_MAYMOVE is supported", EINVAL);
  }
  if (address % kPageBytes != 0 || bytes == 0 || new_bytes == 0) return -EINVAL;
  if (!window::contains(address, bytes)) return -EFAULT;
  if (holds_shared_file(address, bytes)) {
    return refuse("mremap", "a shared mapping of a file can't be resized", EINVAL);
  }
  if (new_bytes < bytes) sys_munmap(address + new_bytes, bytes - new_bytes);
  if (new_bytes <= bytes) return address;
  if (intersects(*backed, Stretch(address, address + bytes))) {
    return refuse("mremap", "only a private mapping of no file can grow", ENOMEM);
  }
  size_t growth = new_bytes - bytes;
  int protection = protection_at(address);
  if (within_limit(growth) && window::is_free(address + bytes, growth)) {
    mapped_bytes += window::take_at(address + bytes, growth);
    set_protection(address, new_bytes, protection);
    return address;
  }
  long moved = flags == MREMAP_MAYMOVE ? map_anywhere(new_bytes) : -ENOMEM;
  if (moved < 0) return moved;
  set_protection(address, bytes, kReadWrite);
  std::memcpy(reinterpret_cast<void*>(moved), reinterpret_cast<void*>(address), bytes);
  sys_munmap(address, bytes);
  set_protection(moved, new_bytes, protection);
  return moved;
}

long sys_mprotect(uintptr_t address, size_t bytes, int protection) {
  bytes = whole_pages(bytes);
  bool executable = (protection & PROT_EXEC) != 0;
  if (address % kPageBytes != 0) return -EINVAL;
  if (bytes != 0 && window::contains(address, bytes)) {
    // The runtime reads and writes a shared mapping whenever the file is used.
    if (holds_shared_file(address, bytes)) protection |= kReadWrite;
    return set_protection(address, bytes, protection);
  }
  return executable ? refuse("mprotect", "only what the server has mapped can become code", EACCES)
                    : 0;
}

long sys_madvise(uintptr_t address, size_t bytes, int advice) {
  bytes = whole_pages(bytes);
  if (address % kPageBytes != 0) return -EINVAL;
  if (advice != MADV_DONTNEED && advice != MADV_REMOVE) return 0;
  if (!window::contains(address, bytes)) return -EINVAL;
  Stretches lost(Stretch(address, address + bytes));
  if (advice == MADV_DONTNEED) lost -= *backed;
  for (const Stretch& part : lost) zero_protected(part.lower(), part.upper() - part.lower());
  return 0;
}

long sys_brk(uintptr_t address) {
  if (break_start == 0) break_start = program_break = window::take(kMaxBreakBytes);
  if (address < break_start || address > break_start + kMaxBreakBytes) return program_break;
  if (whole_pages(address) > whole_pages(program_break)) {
    window::zero(whole_pages(program_break), whole_pages(address) - whole_pages(program_break));
  }
  program_break = address;
  return program_break;
}

}  // namespace abreast::guest
