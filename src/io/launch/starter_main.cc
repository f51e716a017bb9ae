// The starter: see starter.h.
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>

#include "io/launch/starter_mark.h"

// It is a constant, and so is part of the guest's fingerprint.
[[gnu::used]] const char kProgram[PATH_MAX] = ABREAST_STARTER_MARK;

int main(int, char** arguments, char** environment) {
  const char* path = kProgram;
  asm("" : "+r"(path));  // or the compiler would know what it says
  execve(path, arguments, environment);
  std::fprintf(stderr, "abreast guest: Cannot execute %s: %s.\n", path, std::strerror(errno));
  return 127;
}
