#include <cpuid.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"

// libc's header for this function, <sys/platform/x86.h>, is not valid C++.
struct ProcessorLeaf {
  std::array<uint32_t, 4> present;
  std::array<uint32_t, 4> active;
};
extern "C" const ProcessorLeaf* __x86_get_cpuid_feature_leaf(unsigned leaf);

namespace abreast::guest {
namespace {

constexpr unsigned kProcessorLeaves = 9;
constexpr unsigned kVectorStateLeaf = 0xd;

void mix(uint64_t& hash, Bytes bytes) {
  hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
}

void mix_file(uint64_t& hash, const char* path) {
  long fd = or_die(kernel(SYS_open, path, O_RDONLY), "read the server's program and libraries");
  size_t bytes = kernel(SYS_lseek, fd, 0, SEEK_END);
  long address =
      or_die(kernel(SYS_mmap, nullptr, bytes, PROT_READ, MAP_PRIVATE, fd, 0), "map a library");
  mix(hash, {reinterpret_cast<const uint8_t*>(address), bytes});
  kernel(SYS_munmap, address, bytes);
  kernel(SYS_close, fd);
}

// The image holds libc's choice of routines, so the twin must be able to run the same ones.
void mix_processor(uint64_t& hash) {
  for (unsigned leaf = 0; leaf < kProcessorLeaves; ++leaf) {
    mix(hash, bytes_of(__x86_get_cpuid_feature_leaf(leaf)->active));
  }
  unsigned unused = 0;
  unsigned state_bytes = 0;
  __get_cpuid_count(kVectorStateLeaf, 0, &unused, &state_bytes, &unused, &unused);
  if (state_bytes == 0) die("This processor lacks XSAVE.");
}

}  // namespace

void take_fingerprint() {
  Control& shared = control();
  for_each_loaded_object([&](const dl_phdr_info& object, auto) {
    mix(shared.addresses_hash, bytes_of(object.dlpi_addr));
    if (is_vdso(object)) return;
    mix_file(shared.binaries_hash, *object.dlpi_name == 0 ? "/proc/self/exe" : object.dlpi_name);
  });
  mix(shared.addresses_hash, bytes_of(shared.regions));
  mix_processor(shared.processor_hash);
}

}  // namespace abreast::guest
