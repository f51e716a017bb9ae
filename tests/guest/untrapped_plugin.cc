// Asks by CPUID which processor it is on, and makes Linux refuse to trap that, as it does on a
// machine without `cpuid_fault`. It does the latter while the loader links it, since the runtime's
// initializer runs before any other.
#include <asm/prctl.h>
#include <cpuid.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <iterator>

extern "C" {

unsigned processors_number() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  __cpuid(1, eax, ebx, ecx, edx);
  return ebx >> 24;
}

// The test moves it to another processor meanwhile.
__attribute__((constructor)) static void ask_twice() {
  const unsigned first = processors_number();
  usleep(1000);
  dprintf(STDOUT_FILENO, processors_number() == first ? "unmoved\n" : "moved\n");
}

static void do_nothing() {}

auto forbid_trapping() -> void (*)() {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_arch_prctl, 0, 3),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCH_SET_CPUID, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENODEV),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  if (syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter) != 0 ||
      syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0)
    _exit(2);
  return do_nothing;
}

__attribute__((ifunc("forbid_trapping"), visibility("hidden"))) void chosen_by_loader();
void keep_the_choice() { chosen_by_loader(); }
}
