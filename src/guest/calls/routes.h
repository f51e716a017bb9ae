// How a call of one of libc's busy functions finds its way to the runtime's short cut. The first
// program has the runtime preloaded. An executed one has exec/short_cuts.cc, which shares this.
#pragma once

#include <dlfcn.h>
#include <pthread.h>
#include <sys/auxv.h>

#include <cerrno>
#include <span>

extern "C" [[noreturn]] void __chk_fail();

namespace abreast::guest {

// It takes every register that could hold an argument, since the server's namesake may have other
// parameters.
using RoutedFunction = long(long, long, long, long, long, long);

// The compiler may align it to its size anyway, and a section of them must have no gaps.
struct alignas(32) Route {
  const char* name;
  void (*own)() = nullptr;            // the runtime's
  RoutedFunction* wrapper = nullptr;  // a library's
};

// What the short cuts need of the calling program's libc.
struct Libc {
  int* (*find_errno)();
  int (*set_cancel_type)(int, int*);
  void (*test_cancel)();
  void (*fail_check)();
};
// The one that this object was loaded with.
inline constexpr Libc kOwnLibc = {__errno_location, pthread_setcanceltype, pthread_testcancel,
                                  __chk_fail};

// An executed program's library gives this to a system call that only the runtime has.
inline constexpr long kIntroducingCall = 0xab'0000;
struct Introduction {
  const Libc* libc;
  std::span<Route> routes;     // the runtime fills in `own`
  const void* features;        // see enlarge_executed_loaders_save_area()
  dl_find_object* of_runtime;  // and this, of which the program's loader knows nothing
};

// The linker marks the ends of the section.
// NOLINTNEXTLINE(bugprone-dynamic-static-initializers)
extern "C" [[gnu::visibility("hidden")]] Route __start_abreast_routes[], __stop_abreast_routes[];
inline std::span<Route> own_routes() { return {__start_abreast_routes, __stop_abreast_routes}; }

// This object is preloaded ahead of the server's libraries, but stands in only for libc. So where a
// library that comes before libc has a function of such a name, the calls are sent on to that.
inline void find_wrappers() {
  auto object_of = [](void* address) {
    dl_find_object found{};
    return _dl_find_object(address, &found) == 0 ? found.dlfo_map_start : nullptr;
  };
  const void* libc = object_of(dlsym(RTLD_NEXT, "gnu_get_libc_version"));
  const void* vdso = reinterpret_cast<void*>(getauxval(AT_SYSINFO_EHDR));
  for (Route& route : own_routes()) {
    void* next = dlsym(RTLD_NEXT, route.name);
    if (object_of(next) != libc && object_of(next) != vdso)
      route.wrapper = reinterpret_cast<RoutedFunction*>(next);
  }
}

}  // namespace abreast::guest

// Exports `name`, which leads to a wrapper or else to `function`. The label gives it libc's name
// without clashing with libc's declaration of it. The rest is the route's first `own`.
#define ABREAST_ROUTE(name, function, ...)                                                 \
  [[gnu::used, gnu::section("abreast_routes")]] Route route_of_##name{#name, __VA_ARGS__}; \
  extern "C" [[gnu::visibility("default")]] RoutedFunction interposed_##name asm(#name);   \
  long interposed_##name(long a, long b, long c, long d, long e, long f) {                 \
    RoutedFunction* wrapper = route_of_##name.wrapper;                                     \
    auto* own = reinterpret_cast<RoutedFunction*>(reinterpret_cast<void*>(function));      \
    return (wrapper != nullptr ? wrapper : own)(a, b, c, d, e, f);                         \
  }
