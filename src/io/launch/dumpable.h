#pragma once

#include <sys/prctl.h>

#include <mutex>

namespace abreast::launch {

// Puts the process's dumpable flag back as it was. Keep one around any change of user or group by a
// thread, or by a child of vfork(): Linux then sets the flag of all who share the memory to
// fs.suid_dumpable. Under systemd that allows a core dump, whatever RLIMIT_CORE says.
class DumpableGuard {
 public:
  DumpableGuard() = default;
  ~DumpableGuard() { prctl(PR_SET_DUMPABLE, was_dumpable_ ? 1 : 0); }
  DumpableGuard(const DumpableGuard&) = delete;
  DumpableGuard& operator=(const DumpableGuard&) = delete;

 private:
  // Or one guard could take another's change for the state to go back to.
  static inline std::mutex one_at_a_time;

  std::lock_guard<std::mutex> turn_{one_at_a_time};
  bool was_dumpable_ = prctl(PR_GET_DUMPABLE) == 1;
};

}  // namespace abreast::launch
