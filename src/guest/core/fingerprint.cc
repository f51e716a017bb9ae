#include <algorithm>
#include <string_view>

#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

void mix(Digest& hash, Bytes bytes) { hash = digest_of(bytes, hash); }

// As they are in memory, since the disk may have others by now. What is writable is in the image.
void mix_constants(Digest& hash, const dl_phdr_info& object, std::span<const Elf64_Phdr> segments) {
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) continue;
    mix(hash,
        {reinterpret_cast<const uint8_t*>(object.dlpi_addr + segment.p_vaddr), segment.p_filesz});
  }
}

}  // namespace

void take_fingerprint() {
  Control& shared = control();
  size_t count = 0;
  for_each_loaded_object([&](const dl_phdr_info& object, auto segments) {
    mix(shared.addresses_hash, bytes_of(object.dlpi_addr));
    if (is_vdso(object)) return;
    if (count == kMaxBinaries) die("The server loads too many libraries.");
    Binary& binary = shared.binaries[count++];
    std::string_view path = object.dlpi_name;
    mix_constants(binary.hash, object, segments);
    path.remove_prefix(path.rfind('/') + 1);
    if (path.empty()) path = "the program";
    if (std::string_view(object.dlpi_name).starts_with("/proc/self/fd/"))
      path = "Abreast's runtime";
    std::ranges::copy_n(path.begin(), std::min(path.size(), binary.name.size()),
                        binary.name.begin());
  });
  mix(shared.addresses_hash, bytes_of(shared.regions));
}

}  // namespace abreast::guest
