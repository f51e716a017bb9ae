#include "guest/core/kernel.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

namespace abreast::guest {
namespace {

template <typename... Values>
void say(const char* format, Values... values) {
  std::array<char, 512> line;
  size_t length = std::snprintf(line.data(), line.size(), format, values...);
  kernel(SYS_write, STDERR_FILENO, line.data(), std::min(length, line.size() - 1));
}

[[noreturn]] void exit_with_failure() {
  kernel(SYS_exit_group, 1);
  __builtin_unreachable();
}

}  // namespace

long or_die(long result, const char* action) {
  if (result >= 0) return result;
  say("abreast guest: Cannot %s: %s.\n", action, strerrordesc_np(-result));
  exit_with_failure();
}

void warn(const char* sentence) { say("abreast guest: %s\n", sentence); }

void die(const char* sentence) {
  warn(sentence);
  exit_with_failure();
}

}  // namespace abreast::guest
