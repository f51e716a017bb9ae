#include "fake_bpf.h"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"

extern "C" long __real_syscall(long number, ...);

namespace abreast::dirty {
namespace {

// A thread whose changes of name stand for the records of programs that come and go.
class Herald {
 public:
  Herald() {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      id_ = gettid();
      while (!stop.stop_requested()) {
        if (is_asked_) {
          prctl(PR_SET_NAME, "herald");
          is_asked_ = false;
        }
        std::this_thread::sleep_for(1ms);
      }
    });
    announce();
  }

  pid_t id() const { return id_; }
  void announce() {
    for (is_asked_ = true; is_asked_;) std::this_thread::sleep_for(1ms);
  }

 private:
  pid_t id_ = 0;
  std::atomic<bool> is_asked_ = false;
  std::jthread thread_;
};

struct Machine {
  long open_event(const perf_event_attr& asked, long pid, long processor, long flags) {
    perf_event_attr event = asked;
    if (asked.bpf_event != 0) {
      event.type = PERF_TYPE_SOFTWARE;
      event.config = PERF_COUNT_SW_DUMMY;
      event.comm = 1;
      pid = herald.id();
    }
    const long fd = __real_syscall(SYS_perf_event_open, &event, pid, processor, -1L, flags);
    if (fd >= 0 && event.type == PERF_TYPE_TRACEPOINT)
      tracepoints.emplace_back(fcntl(static_cast<int>(fd), F_DUPFD_CLOEXEC, 0));
    return fd;
  }

  long bpf(long command, bpf_attr& arguments) {
    if (command == BPF_OBJ_GET_INFO_BY_FD) {
      reinterpret_cast<bpf_prog_info*>(arguments.info.info)->type = last_opened;
      return 0;
    }
    const bool is_next = command == BPF_PROG_GET_NEXT_ID;
    const uint32_t id = is_next ? arguments.start_id + 1 : arguments.prog_id;
    if (id > programs.size()) {
      errno = ENOENT;
      return -1;
    }
    if (is_next) {
      arguments.next_id = id;
      return 0;
    }
    last_opened = programs[id - 1];
    return open("/dev/null", O_RDONLY | O_CLOEXEC);
  }

  Herald herald;
  std::vector<Descriptor> tracepoints;
  std::vector<bpf_prog_type> programs;
  bpf_prog_type last_opened = BPF_PROG_TYPE_UNSPEC;
};

std::mutex mutex;
Machine* machine = nullptr;

}  // namespace

extern "C" long __wrap_syscall(long number, long a, long b, long c, long d, long e, long f) {
  if (number == SYS_bpf || number == SYS_perf_event_open) {
    const std::lock_guard lock(mutex);
    if (machine != nullptr) {
      return number == SYS_bpf
                 ? machine->bpf(static_cast<int>(a), *reinterpret_cast<bpf_attr*>(b))
                 : machine->open_event(*reinterpret_cast<perf_event_attr*>(a), b, c, e);
    }
  }
  return __real_syscall(number, a, b, c, d, e, f);
}

FakeBpf::FakeBpf() {
  const std::lock_guard lock(mutex);
  machine = new Machine;
}

FakeBpf::~FakeBpf() {
  const std::lock_guard lock(mutex);
  delete std::exchange(machine, nullptr);
}

void FakeBpf::load(bpf_prog_type type) {
  const std::lock_guard lock(mutex);
  machine->programs.push_back(type);
  machine->herald.announce();
}

void FakeBpf::unload_all() {
  const std::lock_guard lock(mutex);
  machine->programs.clear();
  machine->herald.announce();
}

void FakeBpf::hide_tracepoints() {
  const std::lock_guard lock(mutex);
  for (const Descriptor& event : machine->tracepoints)
    ioctl(event.get(), PERF_EVENT_IOC_DISABLE, 0);
}

}  // namespace abreast::dirty
