// Turns a process that the loader has just linked into a guest.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/prctl.h>

#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/window.h"
#include "guest/filesystem/paths.h"
#include "guest/signals/delivery.h"
#include "guest/signals/traps.h"
#include "guest/threads/turns.h"
#include "guest/threads/watchdog.h"

namespace abreast::guest {

// The library is linked with -z initfirst, so this runs before any other initializer, even libc's.
// The host knows the runtime by this name.
ABREAST_EXPORT __attribute__((constructor)) void abreast_guest_start() {
  map_machine();
  move_into_image();
  take_fingerprint();
  window::start();
  start_filesystem();
  long userfault_fd = kernel(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY);
  control().userfault_fd = std::max(userfault_fd, -1L);
  or_die(kernel(SYS_prctl, PR_SET_DUMPABLE, 0), "forbid core dumps");
  // The host learns of writes from faults, so no fault may map more than its own page.
  or_die(kernel(SYS_prctl, PR_SET_THP_DISABLE, 1), "turn huge pages off");
  start_threads();
  watchdog::create();
  set_traps();
  take_first_turn();
  set_in_runtime(false);
}

}  // namespace abreast::guest
