// What a server asks about itself and its machine. Twins get the same answers.
#pragma once

#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <sys/types.h>
#include <sys/utsname.h>

#include <cstdint>
#include <ctime>
#include <span>

namespace abreast::guest {

long sys_uname(utsname* names);
long sys_sysinfo(struct sysinfo* details);
long sys_prlimit64(pid_t process, unsigned resource, const rlimit* limit, rlimit* previous);
// Processor time passes as the agreed clock does, and the other figures are 0.
long sys_getrusage(int who, rusage* usage);
long sys_times(tms* usage);
// For setuid, setresgid and the like: succeeds if none of `ids` is a change from `current`.
[[nodiscard]] long keep_identity(long current, std::span<const long> ids);
long sys_prctl(int operation, unsigned long argument);

}  // namespace abreast::guest
