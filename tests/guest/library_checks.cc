// How the loader binds a server's names. Each check passes on Linux, and must under the runtime.
// The plugins are in the working folder.
#include <dlfcn.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <ctime>

#include "checking.h"

// The program exports these. lwIP and libsodium have the same names.
extern "C" void tcp_new_ip_type() { std::abort(); }
extern "C" void crypto_shorthash() { std::abort(); }

namespace abreast {
namespace {

template <typename Function>
Function* load(const char* plugin, const char* name) {
  void* library = dlopen(plugin, RTLD_LAZY);
  ABREAST_CHECK(library != nullptr);
  return reinterpret_cast<Function*>(dlsym(library, name));
}

void check_namesakes() {
  ABREAST_CHECK(load<int(int)>("./libnamesake_plugin.so", "push_and_pop")(7) == 7);
  ABREAST_CHECK(dlsym(RTLD_DEFAULT, "tcp_write") == nullptr);
}

// As Abseil does, and as libc does for a library that asks for its own time().
void check_vdso() {
  auto* read_clock = load<int(clockid_t, timespec*)>("linux-vdso.so.1", "__vdso_clock_gettime");
  timespec before{};
  timespec theirs{};
  timespec after{};
  clock_gettime(CLOCK_MONOTONIC, &before);
  ABREAST_CHECK(read_clock(CLOCK_MONOTONIC, &theirs) == 0);
  clock_gettime(CLOCK_MONOTONIC, &after);
  ABREAST_CHECK(before.tv_sec <= theirs.tv_sec && theirs.tv_sec <= after.tv_sec);
  // As Go does.
  const auto* header = reinterpret_cast<const char*>(getauxval(AT_SYSINFO_EHDR));
  ABREAST_CHECK(std::string_view(header, SELFMAG) == ELFMAG);
  ABREAST_CHECK(reinterpret_cast<uintptr_t>(read_clock) - getauxval(AT_SYSINFO_EHDR) < 16 << 10);
  const time_t libcs = load<time_t(time_t*)>("libc.so.6", "time")(nullptr);
  ABREAST_CHECK(std::abs(time(nullptr) - libcs) < 100);
}

void check_wrappers() {
  const int& calls = *static_cast<int*>(dlsym(RTLD_DEFAULT, "wrapped_calls"));
  const int before = calls;
  ABREAST_CHECK(fails(write(-1, "", 1), EBADF));
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  ABREAST_CHECK(std::abs(time(nullptr) - now.tv_sec) < 100);
  ABREAST_CHECK(static_cast<const volatile int&>(calls) == before + 2);
}

void check_lazy_binding() {
  ABREAST_CHECK(dlopen("./liblazy_plugin.so", RTLD_NOW) == nullptr);
  ABREAST_CHECK(load<int(int)>("./liblazy_plugin.so", "double_unless_zero")(4) == 8);
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  return run_checks(count, arguments,
                    {{"namesakes", check_namesakes},
                     {"vdso", check_vdso},
                     {"wrappers", check_wrappers},
                     {"lazy_binding", check_lazy_binding}});
}
