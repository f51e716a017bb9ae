#pragma once

#include <sched.h>

#include <thread>

namespace abreast {

// How many cores this thread may run on. hardware_concurrency() ignores taskset and cpusets.
inline unsigned usable_cores() {
  cpu_set_t cores;
  bool fits_the_set = sched_getaffinity(0, sizeof cores, &cores) == 0;
  return fits_the_set ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
}

}  // namespace abreast
