// Wraps two of libc's functions, as a library of coroutines or a filter does.
#include <dlfcn.h>

extern "C" {

int wrapped_calls = 0;

long write(int fd, const void* bytes, long count) {
  ++wrapped_calls;
  return reinterpret_cast<decltype(&write)>(dlsym(RTLD_NEXT, "write"))(fd, bytes, count);
}

long time(long* reading) {
  ++wrapped_calls;
  return reinterpret_cast<decltype(&time)>(dlsym(RTLD_NEXT, "time"))(reading);
}
}
