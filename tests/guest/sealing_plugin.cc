// Seals the vDSO, as a kernel with CONFIG_MSEAL_SYSTEM_MAPPINGS does. It does so while the loader
// links it, since the runtime's initializer runs before any other.
#include <sys/auxv.h>
#include <unistd.h>

extern "C" {

static void do_nothing() {}

auto seal_vdso() -> void (*)() {
  constexpr long kMseal = 462;
  // It can be sealed only as a whole, and its size depends on the kernel.
  for (size_t pages = 1; syscall(kMseal, getauxval(AT_SYSINFO_EHDR), pages * 4096, 0) != 0;)
    if (++pages > 16) _exit(2);
  return do_nothing;
}

__attribute__((ifunc("seal_vdso"), visibility("hidden"))) void chosen_by_loader();
void keep_the_choice() { chosen_by_loader(); }
}
