#include "guest/core/image.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "guest/core/chance.h"
#include "guest/core/code_copies.h"
#include "guest/core/kernel.h"
#include "guest/core/low_window.h"
#include "guest/core/machine.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"

namespace abreast::guest {
namespace {

AdjustMapping adjust_mapping = nullptr;

// A mapping that was there before the server began.
struct Loaded {
  uintptr_t begin;
  uintptr_t end;
  int protection;  // at the start
  bool is_in_image;
  bool is_stack;
};
std::array<Loaded, 8 * kMaxBinaries> loaded;  // in order
size_t loaded_count = 0;

void note_loaded(const Loaded& mapping) {
  if (loaded_count == loaded.size()) die("The server loads too many libraries.");
  loaded[loaded_count++] = mapping;
  if (mapping.is_in_image)
    note_protection(mapping.begin, mapping.end - mapping.begin, mapping.protection);
}

// RELRO is read-only by now, but the loader wrote secrets and choices of this process into it.
bool is_relro(uintptr_t address) {
  bool found = false;
  for_each_loaded_object([&](const dl_phdr_info& object, auto segments) {
    for (const Elf64_Phdr& segment : segments) {
      uintptr_t begin = object.dlpi_addr + segment.p_vaddr;
      found |= segment.p_type == PT_GNU_RELRO && address >= begin - begin % kPageBytes &&
               address < begin + segment.p_memsz;
    }
  });
  return found;
}

std::string_view read_memory_map() {
  auto& text = machine().record;
  long fd = or_die(kernel(SYS_open, "/proc/self/maps", O_RDONLY), "open /proc/self/maps");
  size_t length = 0;
  while (long count = kernel(SYS_read, fd, text.data() + length, text.size() - length)) {
    length += or_die(count, "read /proc/self/maps");
  }
  kernel(SYS_close, fd);
  if (length == text.size()) die("The server loads too many libraries.");
  return {reinterpret_cast<char*>(text.data()), length};
}

// Gives the next `bytes` of the image to `address`, and returns their offset.
uint64_t add_region(uintptr_t address, uint64_t bytes, uint64_t skipped_bytes = 0) {
  Control& shared = control();
  uint64_t offset = 0;
  if (shared.region_count > 0) {
    Region& last = shared.regions[shared.region_count - 1];
    offset = last.image_offset + last.bytes + skipped_bytes;
    if (last.guest_address + last.bytes == address) {
      last.bytes += bytes;
      return offset;
    }
  }
  if (shared.region_count == kMaxRegions) die("The server loads too many libraries.");
  shared.regions[shared.region_count++] = {address, offset, bytes};
  return offset;
}

// The host learns of writes from faults, so no fault may map more than its own page. This fails
// only where there are no huge pages anyway.
void keep_pages_small(uintptr_t address, size_t bytes) {
  kernel(SYS_madvise, address, bytes, MADV_NOHUGEPAGE);
}

// Replaces [begin, end) with a part of the image that holds what is now in [first_used, end).
void move_mapping(uintptr_t begin, uintptr_t first_used, uintptr_t end, int protection) {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  uint64_t offset = add_region(begin, end - begin);
  for (uintptr_t page = first_used; page < end; page += kPageBytes) {
    if (std::memcmp(reinterpret_cast<void*>(page), kZeros.data(), kPageBytes) == 0) continue;
    or_die(kernel(SYS_pwrite64, kImageFd, page, kPageBytes, offset + page - begin),
           "fill the image");
  }
  or_die(kernel(SYS_mmap, begin, end - begin, protection, MAP_SHARED | MAP_FIXED, kImageFd, offset),
         "map the image");
  keep_pages_small(begin, end - begin);
}

// A line is such as "7ffff7fc0000-7ffff7fc2000 rw-p 00000000 00:00 0   [name]".
// This gives what follows the addresses.
const char* parse_addresses(std::string_view line, uintptr_t& begin, uintptr_t& end) {
  const char* dash = std::from_chars(line.begin(), line.end(), begin, 16).ptr;
  return std::from_chars(dash + 1, line.end(), end, 16).ptr + 1;
}

void move_if_state(std::string_view line) {
  uintptr_t begin = 0;
  uintptr_t end = 0;
  const char* permissions = parse_addresses(line, begin, end);
  if (begin == kMachineAddress || begin == kControlAddress) return;
  if (line.ends_with("[vvar]")) chance::note_kernels_times(begin, end);
  int protection = kReadWrite | (permissions[2] == 'x' ? PROT_EXEC : 0);
  if (line.ends_with("[stack]")) {
    move_mapping(end - kStackBytes, begin, end, protection);
    note_loaded({end - kStackBytes, end, protection, true, true});
  } else if (line.ends_with("[vdso]")) {
    // The server may keep pointers into it, and another machine's is laid out differently.
    const bool is_sealed = kernel(SYS_mprotect, begin, end - begin, kReadWrite) != 0;
    if (!is_sealed) {
      adjust_mapping(begin, end);
      move_mapping(begin, begin, end, PROT_READ | PROT_EXEC);
    }
    note_loaded({begin, end, PROT_READ | PROT_EXEC, !is_sealed});
  } else if (permissions[1] == 'w') {
    adjust_mapping(begin, end);
    move_mapping(begin, begin, end, protection);
    note_loaded({begin, end, protection, true});
  } else if (is_relro(begin)) {
    or_die(kernel(SYS_mprotect, begin, end - begin, protection), "unprotect relocations");
    adjust_mapping(begin, end);
    move_mapping(begin, begin, end, PROT_READ);
    note_loaded({begin, end, PROT_READ, true});
  } else {
    protection = (permissions[0] == 'r' ? PROT_READ : 0) | (protection & PROT_EXEC);
    if (const size_t slash = line.find('/'); slash != line.npos && permissions[3] == 'p') {
      uint64_t offset = 0;
      std::from_chars(permissions + sizeof "rwxp", line.end(), offset, 16);
      replace_with_copy(begin, end, protection, line.substr(slash), offset);
    }
    note_loaded({begin, end, protection});
  }
}

// Linux lets nobody change or move a vDSO that it has sealed. This gives a copy of such a one,
// which is writable, and so moves into the image.
std::span<uint8_t> copy_sealed_vdso() {
  const std::string_view map = read_memory_map();
  const size_t name = map.find("[vdso]\n");
  if (name == map.npos) return {};
  const size_t line = map.rfind('\n', name) + 1;
  uintptr_t begin = 0;
  uintptr_t end = 0;
  parse_addresses({map.data() + line, name - line}, begin, end);
  if (kernel(SYS_mprotect, begin, end - begin, PROT_READ | PROT_EXEC) == 0) return {};
  auto* copy = reinterpret_cast<uint8_t*>(or_die(
      kernel(SYS_mmap, 0, end - begin, kReadWrite | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
      "copy the vDSO"));
  std::memcpy(copy, reinterpret_cast<void*>(begin), end - begin);
  return {copy, end - begin};
}

// A library finds the vDSO by the auxiliary vector, which follows the environment, or by the
// loader.
void pass_off_as_vdso(uintptr_t copy, char** environment) {
  const uintptr_t original = getauxval(AT_SYSINFO_EHDR);
  for (link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next) {
    if (object->l_addr == original) object->l_addr = copy;
  }
  while (*environment != nullptr) ++environment;
  auto* entry = reinterpret_cast<Elf64_auxv_t*>(environment + 1);
  while (entry->a_type != AT_SYSINFO_EHDR) ++entry;
  entry->a_un.a_val = copy;
}

// Unless the first program is there.
void map_low_window() {
  constexpr size_t kBytes = low_window::kEnd - low_window::kBegin;
  const long result = kernel(SYS_mmap, low_window::kBegin, kBytes, kReadWrite,
                             MAP_SHARED | MAP_FIXED_NOREPLACE, kImageFd, 0);
  if (result == -EEXIST) return;
  keep_pages_small(or_die(result, "map the low window"), kBytes);
  add_region(low_window::kBegin, kBytes);
}

// Runs on the machine's stack, so that nothing changes between a copy and its mapping.
void move_everything() {
  std::string_view map = read_memory_map();
  map_low_window();
  while (!map.empty()) {
    size_t line_bytes = map.find('\n');
    move_if_state({map.data(), line_bytes});
    map.remove_prefix(line_bytes + 1);
  }
  const Region& last = control().regions[control().region_count - 1];
  uint64_t skipped_bytes = -(last.image_offset + last.bytes) % kWindowAlignmentBytes;
  uint64_t window_bytes = kImageBytes - last.image_offset - last.bytes - skipped_bytes;
  or_die(
      kernel(SYS_mmap, kWindowAddress, window_bytes, kReadWrite, MAP_SHARED | MAP_FIXED_NOREPLACE,
             kImageFd, add_region(kWindowAddress, window_bytes, skipped_bytes)),
      "map the window");
  keep_pages_small(kWindowAddress + kNotedBytes, window_bytes - kNotedBytes);
}

}  // namespace

bool is_vdso(const dl_phdr_info& object) {
  return object.dlpi_addr != 0 && object.dlpi_addr == getauxval(AT_SYSINFO_EHDR);
}

long protect_loaded_memory(uintptr_t address, size_t bytes, int protection) {
  if (bytes == 0) return 0;
  if (low_window::is_taken(address, bytes)) return set_protection(address, bytes, protection);
  const uintptr_t end = address + bytes;
  const std::span all(loaded.data(), loaded_count);
  const auto first = std::ranges::upper_bound(all, address, {}, &Loaded::end);
  const std::span touched(first,
                          std::ranges::lower_bound(first, all.end(), end, {}, &Loaded::begin));
  uintptr_t mapped_to = address;
  for (const Loaded& mapping : touched) {
    if (mapping.begin > mapped_to) return -ENOMEM;
    mapped_to = mapping.end;
    if (!mapping.is_in_image && mapping.protection != protection) {
      return refuse("mprotect",
                    "the code and constants that the server started with can't be changed", EACCES);
    }
  }
  if (touched.empty() || mapped_to < end) return -ENOMEM;
  if ((protection & PROT_GROWSDOWN) != 0) {
    if (!first->is_stack) return -EINVAL;
    address = first->begin;
  }
  for (const Loaded& mapping : touched) {
    if (!mapping.is_in_image) continue;
    const uintptr_t from = std::max(address, mapping.begin);
    if (long failure = set_protection(from, std::min(end, mapping.end) - from, protection))
      return failure;
  }
  return 0;
}

bool is_fixed_code(uintptr_t address, size_t bytes) {
  const std::span all(loaded.data(), loaded_count);
  const auto found = std::ranges::upper_bound(all, address, {}, &Loaded::end);
  auto has = [&](uintptr_t byte) { return byte >= found->begin && byte < found->end; };
  return found != all.end() && has(address) && has(address + bytes - 1) && !found->is_in_image &&
         found->protection == (PROT_READ | PROT_EXEC) &&
         !has(reinterpret_cast<uintptr_t>(is_fixed_code)) && !has(getauxval(AT_SYSINFO_EHDR));
}

void adopt_image() {
  if (control().adopted_image_fd == 0) return;
  struct Piece {
    uintptr_t begin;
    uintptr_t end;
    uint64_t offset;
    int protection;
  };
  std::array<Piece, loaded.size() + kMaxRegions> pieces;
  size_t count = 0;
  for (std::string_view map = read_memory_map(); !map.empty();) {
    const std::string_view line(map.data(), map.find('\n'));
    map.remove_prefix(line.size() + 1);
    if (line.find(kImageName) == line.npos) continue;
    if (count == pieces.size()) die("The server loads too many libraries.");
    Piece& piece = pieces[count++];
    const char* permissions = parse_addresses(line, piece.begin, piece.end);
    std::from_chars(permissions + sizeof "rwxs", line.end(), piece.offset, 16);
    piece.protection = (permissions[0] == 'r' ? PROT_READ : 0) |
                       (permissions[1] == 'w' ? PROT_WRITE : 0) |
                       (permissions[2] == 'x' ? PROT_EXEC : 0);
  }
  // From here on no variable of the runtime's can be read, and no function of libc's called.
  or_die(kernel(SYS_dup2, control().adopted_image_fd, kImageFd), "adopt the image");
  kernel(SYS_close, control().adopted_image_fd);
  for (const auto& [begin, end, offset, protection] : std::span(pieces).first(count)) {
    or_die(
        kernel(SYS_mmap, begin, end - begin, protection, MAP_SHARED | MAP_FIXED, kImageFd, offset),
        "adopt the image");
    if (begin - kWindowAddress >= kNotedBytes) keep_pages_small(begin, end - begin);
  }
}

void move_into_image(AdjustMapping adjust, char** environment) {
  adjust_mapping = adjust;
  const std::span vdso = copy_sealed_vdso();
  call_on_machine_stack(move_everything);
  if (vdso.empty()) return;
  // Only now, since `adjust` has had to recognize the pointers to the original.
  const auto copy = reinterpret_cast<uintptr_t>(vdso.data());
  pass_off_as_vdso(copy, environment);
  adjust(copy, copy + vdso.size());
}

}  // namespace abreast::guest
