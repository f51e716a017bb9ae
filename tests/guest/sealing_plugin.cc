// Seals the vDSO and its pages of times, as a kernel with CONFIG_MSEAL_SYSTEM_MAPPINGS does. It
// does so while the loader links it, since the runtime's initializer runs before any other.
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>
#include <string_view>

static unsigned long start_of(std::string_view mapping) {
  static char text[1 << 16];
  size_t size = 0;
  const long file = syscall(SYS_open, "/proc/self/maps", O_RDONLY);
  while (const long got = syscall(SYS_read, file, text + size, sizeof text - size)) {
    if (got < 0) _exit(2);
    size += got;
  }
  syscall(SYS_close, file);
  const std::string_view maps(text, size);
  unsigned long start = 0;
  std::from_chars(&text[maps.rfind('\n', maps.find(mapping)) + 1], text + size, start, 16);
  return start;
}

extern "C" {

static void do_nothing() {}

auto seal_vdso() -> void (*)() {
  constexpr long kMseal = 462;
  // It can be sealed only as a whole, and its size depends on the kernel.
  for (size_t pages = 1; syscall(kMseal, getauxval(AT_SYSINFO_EHDR), pages * 4096, 0) != 0;)
    if (++pages > 16) _exit(2);
  const unsigned long times = start_of("[vvar]");
  if (syscall(kMseal, times, getauxval(AT_SYSINFO_EHDR) - times, 0) != 0) _exit(2);
  return do_nothing;
}

__attribute__((ifunc("seal_vdso"), visibility("hidden"))) void chosen_by_loader();
void keep_the_choice() { chosen_by_loader(); }
}
