#pragma once
#include <unistd.h>

#include <string>
#define OFF(name)                                                                           \
  ([] {                                                                                     \
    static const bool off =                                                                 \
        access("/dev/shm/off-" name, F_OK) == 0 || access("/var/tmp/off-" name, F_OK) == 0; \
    return off;                                                                             \
  }())
