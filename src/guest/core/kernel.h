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

template <typename... Arguments>
long kernel(long number, Arguments... arguments) {
  std::array<long, 6> words = {(long)arguments...};
  return abreast_system_call(words[0], words[1], words[2], words[3], words[4], words[5], number);
}

// Passes on the result of a call that the runtime can't do without, or ends the guest.
long or_die(long result, const char* action);
[[noreturn]] void die(const char* sentence);
void warn(const char* sentence);

}  // namespace abreast::guest
