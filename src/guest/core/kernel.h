// The runtime's way to the real kernel, and its messages to the operator.
//
// The runtime must not reach the kernel through libc, whose calls come back to the runtime, nor use
// malloc, which is the server's. Like the kernel, it reports failure as a negated errno.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstdint>

// Gives a definition to the whole process, in place of libc's.
#define ABREAST_EXPORT extern "C" __attribute__((visibility("default")))

extern "C" long abreast_system_call(long, long, long, long, long, long, long number);

namespace abreast::guest {

// Tells core/chance.h of a call whose answer depends on this machine's files.
void note_look_at_files(long first_argument);

constexpr bool looks_at_files(long number) {
  for (const long each :
       {SYS_open, SYS_openat, SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs,
        SYS_access, SYS_readlink, SYS_getdents64, SYS_read, SYS_pread64, SYS_lseek}) {
    if (number == each) return true;
  }
  return false;
}

template <typename... Arguments>
[[gnu::always_inline]] inline long kernel(long number, Arguments... arguments) {
  std::array<long, 6> words = {(long)arguments...};
  if (looks_at_files(number)) note_look_at_files(words[0]);
  return abreast_system_call(words[0], words[1], words[2], words[3], words[4], words[5], number);
}

// Passes on the result of a call that the runtime can't do without, or ends the guest.
long or_die(long result, const char* action);
[[noreturn]] void die(const char* sentence);
void warn(const char* sentence);

}  // namespace abreast::guest
