#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
inline void tr(char tag, uint64_t value = 0) {
  static uint64_t* all = [] {
    int fd = open(("/dev/shm/tr-" + std::to_string(getpid())).c_str(), O_RDWR | O_CREAT, 0666);
    if (ftruncate(fd, 1 << 28) != 0) abort();
    return static_cast<uint64_t*>(mmap(nullptr, 1 << 28, 3, MAP_SHARED, fd, 0));
  }();
  uint64_t at = std::atomic_ref<uint64_t>(all[0]).fetch_add(1) + 1;
  if (at >= (1 << 24)) return;
  all[2 * at] = std::chrono::steady_clock::now().time_since_epoch().count();
  all[2 * at + 1] = value << 8 | static_cast<uint8_t>(tag);
}
inline long knob(const char* name, long usual) {
  int fd = open((std::string("/dev/shm/knob-") + name).c_str(), O_RDONLY);
  char text[32] = {};
  if (fd < 0) return usual;
  long got = read(fd, text, 31);
  close(fd);
  return got > 0 ? atol(text) : usual;
}
#define KNOB(name, usual) ([] { static const long v = knob(name, usual); return v; }())
