// Turns a process that the loader has just linked into a guest.
#include <linux/capability.h>
#include <sys/prctl.h>

#include "guest/calls/exec/first_stack.h"
#include "guest/calls/interposed.h"
#include "guest/calls/memory.h"
#include "guest/calls/processes/family.h"
#include "guest/calls/time.h"
#include "guest/core/allowance.h"
#include "guest/core/canary.h"
#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/low_window.h"
#include "guest/core/machine.h"
#include "guest/core/processor.h"
#include "guest/core/slots.h"
#include "guest/core/tracking.h"
#include "guest/core/vessels.h"
#include "guest/core/window.h"
#include "guest/file_server/file_server.h"
#include "guest/files/descriptors.h"
#include "guest/files/timer_file.h"
#include "guest/filesystem/aliases.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/disk/backups_disk.h"
#include "guest/filesystem/disk/disk_locks.h"
#include "guest/filesystem/disk/disk_origin.h"
#include "guest/filesystem/disk/rescue.h"
#include "guest/filesystem/disk/sole_files.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/hand_over.h"
#include "guest/filesystem/paths.h"
#include "guest/filesystem/volumes.h"
#include "guest/network/udp.h"
#include "guest/operators_signals.h"
#include "guest/signals/delivery.h"
#include "guest/signals/signals.h"
#include "guest/signals/traps.h"
#include "guest/succession/succession.h"
#include "guest/tcp/neglect.h"
#include "guest/tcp/stack.h"
#include "guest/threads/leases.h"
#include "guest/threads/phase.h"
#include "guest/threads/turns.h"
#include "guest/threads/watchdog.h"

namespace abreast::guest {
namespace {

char** first_environment = nullptr;

void make_fit_for_any_machine(uintptr_t begin, uintptr_t end) {
  redirect_vdso(begin, end);
  enlarge_loaders_save_area(begin, end);
}

// The host has left one, to keep other processes out until now: see io/launch/spawn.cc.
void drop_capabilities() {
  if (kernel(SYS_geteuid) == 0) return;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  or_die(kernel(SYS_capset, &header, none.data()), "drop its capabilities");
}

void prepare_core() {
  prepare_for_tracking();
  or_die(kernel(SYS_prctl, PR_SET_DUMPABLE, 0), "forbid core dumps");
  allowance::start_looking();
  drop_capabilities();
  trap_system_calls();
}

void prepare_vessel() {
  watchdog::create();
  watchdog::wind_up();
  allowance::start_looking();
  trap_system_calls();
}

void before_vessel_sleeps() {
  aliases::settle_all();
  watchdog::before_sleep();
}

void start_empty() {
  choose_canary();
  low_window::start();
  tcp::only_stack().start();
  volumes::fill(succession::inherit);
  found_filesystem();
  file_server::start();
  succession::start_server(first_environment);
}

void take_input(const wire::Batch& batch) {
  if ((batch.flags & wire::Batch::kRevived) != 0) backups_disk::forget_answers();
  backups_disk::take_answer();
  tcp::look_for_neglect(tcp::only_stack().ports);
  udp::begin_batch(batch);
  tcp::only_stack().take_packets(batch);
  file_server::serve(batch);
}

void flush() {
  file_server::grant_locks();
  succession::advance();
  tcp::only_stack().flush();
}

void check_files() {
  if (const HandOver asked = control().hands_over_files.exchange(HandOver::kNone);
      asked != HandOver::kNone) {
    machine().hands_over_copies = asked == HandOver::kCopies;
    hand_over_files(succession::bequeath);
    // After a deploy that fails, this process carries on from a checkpoint.
    if (!leaves_pages_in_place()) kernel(SYS_exit_group, 0);
    return;
  }
  succession::publish();
  DiskOrigin::check_open_files();
  disk_locks::follow_image();
}

void prepare_files_for_cut() {
  rescue::before_cut();
  claims::before_cut();
  aliases::settle_all();
}

}  // namespace

// The library is linked with -z initfirst, so this runs before any other initializer, even libc's.
// The host knows the runtime by this name.
ABREAST_EXPORT __attribute__((constructor)) void abreast_guest_start(int, char**,
                                                                     char** environment) {
  first_environment = environment;
  start_processes();
  map_machine();
  machine().started_at_ns = real_time_ns();
  machine().answer_twin = backups_disk::give_answer;
  start_short_cuts();
  move_into_image(make_fit_for_any_machine, environment);
  start_gauges();
  start_identity();
  take_fingerprint();
  chance::find_sites();
  window::start();
  note_first_stack(environment);
  slots::start();
  vessels::start({.prepare = prepare_vessel,
                  .before_sleep = before_vessel_sleeps,
                  .after_waking = watchdog::after_waking});
  take_process_apart = end_this_process;
  reserve_break();
  start_descriptors();
  start_file_mappings();
  start_signals();
  DiskOrigin::start();
  start_filesystem();
  start_threads();
  watchdog::create();
  set_traps(
      {.any = aliases::resolve_fault, .store = let_store, .has_use_for_stores = watches_stores});
  leases::start(find_leasable);
  cores::start(prepare_core);
  prepare_core();
  take_first_turn(
      {.start = start_empty,
       .obey = succession::obey,
       .take_packets = take_input,
       .flush = flush,
       .next_timer_ns =
           [] { return std::min(tcp::only_stack().next_timer_ns(), succession::next_timer_ns()); },
       .is_listening = [] { return tcp::only_stack().is_listening(); },
       .handles_operators_signal =
           [] {
             return std::ranges::any_of(
                 kOperatorsSignals, [](int signal) { return action_for(signal).has_handler(); });
           },
       .has_sole_file = sole_files::any,
       .before_cut = prepare_files_for_cut,
       .after_cut = check_files,
       .after_clock_step = cancel_timer_files});
  leave_runtime();
}

}  // namespace abreast::guest
