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

inline constexpr int kParentProcessId = 1;

long sys_uname(utsname* names);
long sys_sysinfo(struct sysinfo* details);
long sys_getrlimit(int resource, rlimit* limit);
// A new limit is accepted, and has no effect.
long sys_prlimit64(pid_t process, int resource, const rlimit* limit, rlimit* previous);
long sys_getrusage(int who, rusage* usage);
long sys_times(tms* usage);
// For setuid, setresgid and the like: succeeds if none of `ids` is a change from `current`.
long keep_identity(long current, std::span<const long> ids);
long sys_prctl(int operation, char* name);
long sys_sched_getaffinity(pid_t process, size_t bytes, uint64_t* processors);
long sys_sched_getparam(pid_t thread, int* priority);
long sys_getcpu(unsigned* processor, unsigned* node);
long sys_sched_yield();

}  // namespace abreast::guest
