// Throwaway: notes how long steps take, in a file for each process under $ABREAST_TRACE.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <string>

#include "base/time.h"

namespace abreast::trace {

struct Record {
  int64_t began_ns, ended_ns;
  uint32_t value, cpu_us;
  char name[16];
};
constexpr size_t kRecords = 1 << 21;

inline Record* const records = []() -> Record* {
  const char* folder = getenv("ABREAST_TRACE");
  if (folder == nullptr) return nullptr;
  int fd = open((folder + ("/" + std::to_string(getpid()))).c_str(), O_RDWR | O_CREAT | O_TRUNC, 0666);
  if (fd < 0 || ftruncate(fd, kRecords * sizeof(Record)) < 0) return nullptr;
  void* at = mmap(nullptr, kRecords * sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0);
  close(fd);
  return static_cast<Record*>(at);
}();
inline std::atomic<size_t> count;

inline void note(const char* name, Time began, Time ended, uint32_t value = 0, uint32_t cpu_us = 0) {
  if (records == nullptr) return;
  Record& record = records[count++ % kRecords];
  record = {began.time_since_epoch().count(), ended.time_since_epoch().count(), value, cpu_us};
  std::memcpy(record.name, name, std::min(std::strlen(name), sizeof record.name));
}

inline int64_t cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

struct Span {
  ~Span() {
    const Time now = Clock::now();
    if (now - began >= least) note(name, began, now, value, least == 0us ? cpu_us() - cpu : 0);
  }
  const char* name;
  Duration least{};
  uint32_t value = 0;
  int64_t cpu = least == 0us ? cpu_us() : 0;
  Time began = Clock::now();
};

// Its value is the thread's page faults.
struct Faults {
  static long count() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  }
  ~Faults() { span.value = count() - before; }
  Span span;
  long before = count();
};

struct Laps {
  void operator()(const char* name, Time not_before = {}) {
    const Time now = Clock::now();
    if (now - std::max(last, not_before) > 150us) note(name, std::max(last, not_before), now);
    last = now;
  }
  Time last = Clock::now();
};

}  // namespace abreast::trace
