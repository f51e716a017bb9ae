// The small library that is preloaded into an executed program. It leads libc's busy calls to the
// one runtime, which has this file inside it: see filesystem/short_cuts_file.h.
#include <unistd.h>

#include "guest/calls/routes.h"

// Of <sys/platform/x86.h>, which doesn't compile as C++.
extern "C" const void* __x86_get_cpuid_feature_leaf(unsigned leaf);

namespace abreast::guest {
namespace {

using FindObject = int(void*, dl_find_object*);

FindObject* loaders_find_object = nullptr;
dl_find_object runtime{};

// The library is linked with -z initfirst, so this runs before any other initializer.
[[gnu::constructor]] void introduce() {
  loaders_find_object = reinterpret_cast<FindObject*>(dlsym(RTLD_NEXT, "_dl_find_object"));
  const Introduction introduction{&kOwnLibc, own_routes(), __x86_get_cpuid_feature_leaf(0),
                                  &runtime};
  syscall(kIntroducingCall, &introduction);
  find_wrappers();
}

}  // namespace

// A signal's handler has the runtime's functions beneath it. An unwinder asks here for their
// tables, as when it runs the destructors of a thread that is cancelled.
extern "C" [[gnu::visibility("default")]] FindObject find_object asm("_dl_find_object");
int find_object(void* address, dl_find_object* found) {
  if (address < runtime.dlfo_map_start || address >= runtime.dlfo_map_end)
    return loaders_find_object(address, found);
  *found = runtime;
  return 0;
}

// All those of calls/interposed.cc.
#define ABREAST_SHORT_CUT(name) ABREAST_ROUTE(name, route_of_##name.own, nullptr)
ABREAST_SHORT_CUT(read)
ABREAST_SHORT_CUT(__read_chk)
ABREAST_SHORT_CUT(readv)
ABREAST_SHORT_CUT(recv)
ABREAST_SHORT_CUT(__recv_chk)
ABREAST_SHORT_CUT(recvmsg)
ABREAST_SHORT_CUT(write)
ABREAST_SHORT_CUT(writev)
ABREAST_SHORT_CUT(send)
ABREAST_SHORT_CUT(sendmsg)
ABREAST_SHORT_CUT(accept)
ABREAST_SHORT_CUT(accept4)
ABREAST_SHORT_CUT(setsockopt)
ABREAST_SHORT_CUT(close)
ABREAST_SHORT_CUT(epoll_ctl)
ABREAST_SHORT_CUT(epoll_wait)
ABREAST_SHORT_CUT(epoll_pwait)
ABREAST_SHORT_CUT(poll)
ABREAST_SHORT_CUT(fcntl64)
ABREAST_SHORT_CUT(getrandom)
ABREAST_SHORT_CUT(gettimeofday)
ABREAST_SHORT_CUT(time)

}  // namespace abreast::guest
