// Turns a process that the loader has just linked into a guest.
#include <sys/prctl.h>

#include "guest/calls/time.h"
#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/tracking.h"
#include "guest/core/window.h"
#include "guest/filesystem/disk_file.h"
#include "guest/filesystem/paths.h"
#include "guest/signals/delivery.h"
#include "guest/signals/traps.h"
#include "guest/tcp/stack.h"
#include "guest/threads/turns.h"
#include "guest/threads/watchdog.h"

namespace abreast::guest {

// The library is linked with -z initfirst, so this runs before any other initializer, even libc's.
// The host knows the runtime by this name.
ABREAST_EXPORT __attribute__((constructor)) void abreast_guest_start() {
  map_machine();
  move_into_image(redirect_vdso_pointers);
  take_fingerprint();
  window::start();
  start_filesystem();
  prepare_for_tracking();
  or_die(kernel(SYS_prctl, PR_SET_DUMPABLE, 0), "forbid core dumps");
  start_threads();
  watchdog::create();
  set_traps();
  take_first_turn({.start = tcp::start,
                   .take_packets = tcp::take_packets,
                   .flush = tcp::flush,
                   .next_timer_ns = tcp::next_timer_ns,
                   .is_listening = tcp::is_listening,
                   .after_cut = check_open_files});
  set_in_runtime(false);
}

}  // namespace abreast::guest
