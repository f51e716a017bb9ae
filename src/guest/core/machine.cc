#include "guest/core/machine.h"

#include <asm/hwcap2.h>
#include <linux/futex.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <ctime>
#include <new>

#include "base/spin.h"
#include "guest/core/clock.h"
#include "guest/core/frame.h"
#include "guest/core/image.h"
#include "guest/core/patching.h"
#include "guest/core/processor.h"
#include "guest/core/tracking.h"

extern "C" void abreast_call_on_stack(void (*function)(), void* stack_top);

namespace abreast::guest {
namespace {

constexpr unsigned kLooksForEachYield = 128;
constexpr timespec kBriefPause = {.tv_sec = 0, .tv_nsec = 20'000};

// The standard clocks would give the agreed time.
struct RealClock {
  static Duration now() { return Duration(real_time_ns()); }
};

template <typename Condition>
void wait_until(Condition met) {
  Duration spin(machine().core == 0 ? control().spin_ns : control().spin_between_cores_ns.load());
  // The thread that it waits for may have been woken on this core: see base/vigil.h.
  auto look = [&, looks = 0U]() mutable {
    if (++looks % kLooksForEachYield == 0) kernel(SYS_sched_yield);
    return met();
  };
  while (!met() && !(spin > 0s && spin_until<RealClock>(look, spin))) {
    own_core().asleep = 1;
    if (!met()) kernel(SYS_futex, &own_core().asleep, FUTEX_WAIT, 1, nullptr);
    own_core().asleep = 0;
  }
}

// The queue doesn't keep the guest spinning, or an idle one would never rest.
template <typename Condition>
void wait_while_protecting(Condition met) {
  wait_until([&] {
    while (!met() && protect_next()) continue;
    return met();
  });
}

// The image may be the twin's, and say what that one's machine allows.
void look_for_gs_base() {
  const bool has = (machine().hardware_capabilities & HWCAP2_FSGSBASE) != 0;
  if (abreast_has_gs_base != has) abreast_has_gs_base = has;
}

// Runs on the machine's stack, and writes nothing to the image unless the host asks.
void stay_parked() {
  machine().parked = true;
  send_record({bytes_of(wire::Parked{})});
  if (machine().resumes_seen == 0) adopt_image();
  publish_records();
  auto is_resumed = [] { return control().resumes != machine().resumes_seen; };
  while (!is_resumed()) {
    wait_while_protecting([&] { return is_resumed() || control().file_check != FileCheck::kOver; });
    FileCheck asked = control().file_check;
    if (asked == FileCheck::kOver ||
        !control().file_check.compare_exchange_strong(asked, FileCheck::kBegun)) {
      continue;
    }
    if (asked == FileCheck::kAsked) machine().check_files();
    machine().answer_twin();
    control().file_check = FileCheck::kOver;
  }
  control().file_check = FileCheck::kOver;  // one that came with the resume is not for a later park
  ++machine().resumes_seen;
  machine().parked = false;
  machine().has_taken_surroundings = false;
  look_for_gs_base();
}

}  // namespace

void map_machine() {
  or_die(kernel(SYS_mmap, kControlAddress, sizeof(Control), kReadWrite,
                MAP_SHARED | MAP_FIXED_NOREPLACE, kControlFd, 0),
         "map the rings (only abreast can start a guest)");
  or_die(kernel(SYS_mmap, kMachineAddress, sizeof(Machine), kReadWrite,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
         "map the runtime's own memory");
  new (&machine()) Machine{.input = RingReader(&control().input),
                           .output = RingWriter(&control().output),
                           .log_writes = RingWriter(&control().log_writes),
                           .in_runtime = true,
                           .server_cores = static_cast<uint8_t>(control().server_cores),
                           .hardware_capabilities = getauxval(AT_HWCAP2),
                           .injection_state = control().injection_seed};
}

void call_on_machine_stack(void (*function)()) {
  abreast_call_on_stack(function, machine().stack.data() + machine().stack.size());
}

int64_t real_time_ns() {
  timespec now{};
  kernel(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return to_nanoseconds(now);
}

void pause_briefly() { kernel(SYS_nanosleep, &kBriefPause, nullptr); }

void wait_for_work(bool (*has_come)()) {
  protect_urgent();
  wait_while_protecting(has_come);
}

void wait_for_input() {
  do {
    wait_for_work(
        [] { return !machine().input.empty() || control().question_from_twin.is_full != 0; });
    machine().answer_twin();
  } while (machine().input.empty());
}

MutableBytes receive_record(MutableBytes room) {
  while (true) {
    if (auto record = machine().input.read(room)) return *record;
    if (machine().input.broken()) die("The input ring is broken.");
    wait_until([] { return !machine().input.empty(); });
  }
}

void send_record(std::initializer_list<Bytes> parts) {
  while (!machine().output.write(parts)) {
    publish_records();
    pause_briefly();
  }
  machine().unpublished = true;
}

void publish_records() {
  if (!machine().unpublished) return;
  machine().unpublished = false;
  machine().output.publish();
  if (control().host_asleep != 0 && control().host_asleep.exchange(0) != 0) wake_host();
}

void wake_host() {
  uint64_t one = 1;
  kernel(SYS_write, kWakeFd, &one, sizeof one);
}

void park(void (*check_files)()) {
  patching::end_noting();
  machine().check_files = check_files;
  call_on_machine_stack(stay_parked);
  report_features();
}

}  // namespace abreast::guest
