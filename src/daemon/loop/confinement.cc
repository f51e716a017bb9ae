#include "daemon/loop/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "base/descriptor.h"
#include "io/dirty/fault_events.h"

namespace abreast::daemon {
namespace {

void leave_fault_events_to_helper() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  or_throw(syscall(SYS_capget, &header, sets.data()), "read its own capabilities");
  bool has_any = false;
  for (const int each : {CAP_SYS_ADMIN, CAP_PERFMON}) {
    auto& [effective, permitted, inheritable] = sets[CAP_TO_INDEX(each)];
    has_any |= (permitted & CAP_TO_MASK(each)) != 0;
    for (uint32_t* set : {&effective, &permitted, &inheritable}) *set &= ~CAP_TO_MASK(each);
  }
  if (has_any) dirty::start_fault_event_helper();
  or_throw(syscall(SYS_capset, &header, sets.data()), "give up its capabilities");
}

// A process in a domain of Landlock's can trace none outside it, whatever its capabilities. A
// domain must govern something, so this one governs moving files, and allows that everywhere.
bool trace_only_descendants() {
  const landlock_ruleset_attr governed{.handled_access_fs = LANDLOCK_ACCESS_FS_REFER};
  const Descriptor rules(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &governed, sizeof governed, 0)));
  const Descriptor root(open("/", O_PATH | O_CLOEXEC));
  const landlock_path_beneath_attr everywhere{governed.handled_access_fs, root.get()};
  return rules &&
         syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &everywhere, 0) ==
             0 &&
         syscall(SYS_landlock_restrict_self, rules.get(), 0) == 0;
}

void become_no_user_but(launch::User guest) {
  constexpr sock_filter kAllow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  constexpr sock_filter kRefuse = BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM);
  constexpr uint32_t kUnchanged = UINT32_MAX;
  auto load = [](uint32_t offset) -> sock_filter {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
  };
  auto skip_if = [](uint32_t value, uint8_t if_equal, uint8_t otherwise = 0) -> sock_filter {
    return BPF_JUMP(BPF_JMP | BPF_JEQ, value, if_equal, otherwise);
  };
  std::vector<sock_filter> code{load(offsetof(seccomp_data, arch)),
                                skip_if(AUDIT_ARCH_X86_64, 1),
                                kRefuse,
                                load(offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JSET, __X32_SYSCALL_BIT, 0, 1),
                                kRefuse};
  // The call's first so many arguments must be `only`. With none, it is always refused.
  auto limit = [&](uint32_t call, uint32_t arguments, uint32_t only) {
    code.push_back(skip_if(call, 0, 4 * arguments + 1));
    for (uint32_t index = 0; index < arguments; ++index) {
      code.insert(code.end(), {load(offsetof(seccomp_data, args) + index * sizeof(uint64_t)),
                               skip_if(only, 2), skip_if(kUnchanged, 1), kRefuse});
    }
    code.push_back(arguments > 0 ? kAllow : kRefuse);
  };
  for (const uint32_t call : {SYS_setuid, SYS_setgid, SYS_setreuid, SYS_setregid})
    limit(call, 0, 0);
  limit(SYS_setresuid, 3, guest.id);
  limit(SYS_setresgid, 3, guest.group);
  limit(SYS_setfsuid, 1, guest.id);
  limit(SYS_setfsgid, 1, guest.group);
  limit(SYS_setgroups, 1, 0);
  code.push_back(kAllow);
  const sock_fprog filter{static_cast<uint16_t>(code.size()), code.data()};
  or_throw(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter),
           "limit the users that it may become");
}

}  // namespace

void confine_keeper() {
  if (geteuid() == 0) return;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  or_throw(syscall(SYS_capget, &header, sets.data()), "read its own capabilities");
  const uint32_t kept = sets[0].permitted & CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  sets = {{{.effective = kept, .permitted = kept}}};
  or_throw(syscall(SYS_capset, &header, sets.data()), "give up its capabilities");
}

void confine_replica(launch::User guest) {
  if (geteuid() == 0 || prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) != 1) return;
  leave_fault_events_to_helper();
  become_no_user_but(guest);
  if (!trace_only_descendants())
    spdlog::warn("Without Landlock, of Linux 5.19 or later, abreast could trace any process.");
}

}  // namespace abreast::daemon
