#include "guest/files/signal_file.h"

#include <sys/signalfd.h>

#include <bitset>

#include "guest/core/immortal.h"
#include "guest/files/descriptors.h"
#include "guest/signals/signals.h"

namespace abreast::guest {
namespace {

signalfd_siginfo as_record(const siginfo_t& details) {
  signalfd_siginfo record{.ssi_signo = static_cast<uint32_t>(details.si_signo),
                          .ssi_code = details.si_code,
                          .ssi_int = details.si_int,
                          .ssi_ptr = reinterpret_cast<uintptr_t>(details.si_ptr)};
  if (details.si_code == SI_TIMER) {
    record.ssi_tid = details.si_timerid;
    record.ssi_overrun = details.si_overrun;
  } else {
    record.ssi_pid = details.si_pid;
    record.ssi_uid = details.si_uid;
    if (details.si_signo == SIGCHLD && details.si_code > 0) record.ssi_status = details.si_status;
  }
  return record;
}

struct SignalFile final : File {
  static constexpr Kind kKind = Kind::kSignal;

  SignalFile() : File(kKind) {}

  long read(Buffers& buffers, int) override {
    if (buffers.remaining() < sizeof(signalfd_siginfo)) return -EINVAL;
    askers.set(this_process().slot);
    long total = 0;
    while (buffers.remaining() >= sizeof(signalfd_siginfo)) {
      auto details = take_signal(wanted);
      if (!details) break;
      total += buffers.fill_from(bytes_of(as_record(*details)));
    }
    return total > 0 ? total : -EAGAIN;
  }

  uint32_t readiness() override {
    askers.set(this_process().slot);
    return (running_thread->signals.waiting() & wanted) != 0 ? uint32_t{EPOLLIN} : 0;
  }

  ListLink link;
  uint64_t wanted = 0;
  // It gives each process its own signals, so only one that has asked can be waiting for those.
  std::bitset<kMaxProcesses> askers;
};

Immortal<List<SignalFile, &SignalFile::link>> signal_files;

void notify_signal_files() {
  signal_files->visit_while([](SignalFile& file) {
    if (file.askers[this_process().slot]) file.notify(EPOLLIN);
    return true;
  });
}

}  // namespace

long sys_signalfd(int fd, const uint64_t* mask) { return sys_signalfd4(fd, mask, sizeof *mask, 0); }

long sys_signalfd4(int fd, const uint64_t* mask, size_t, int flags) {
  if (!has_only_descriptor_flags(flags)) return -EINVAL;
  auto* file = fd == -1 ? new SignalFile : find_file_of<SignalFile>(fd);
  if (file == nullptr) return wrong_file(fd, EINVAL);
  file->wanted = *mask & ~bit_of_signal(SIGKILL);
  file->notify(EPOLLIN);
  if (fd != -1) return fd;
  on_blocked_signal = notify_signal_files;
  signal_files->push_back(*file);
  return install(file, flags);
}

}  // namespace abreast::guest
