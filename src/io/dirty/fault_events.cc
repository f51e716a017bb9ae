#include "io/dirty/fault_events.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <mutex>

#include "base/error.h"
#include "io/dirty/fault_log.h"

namespace abreast::dirty {
namespace {

struct Request {
  pid_t pid;
  FaultKind kind;
};

// An errno, and beside a 0 the descriptor.
struct Reply {
  Reply() = default;
  Reply(const Reply&) = delete;
  Reply& operator=(const Reply&) = delete;

  int error = 0;
  iovec data{&error, sizeof error};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

int to_helper = -1;

// The event that counts all faults comes before the kernel deals with one. A page protected on
// hearing of that could be unprotected again by the very same fault, and never be heard of.
int open_here(Request request) {
  perf_event_attr event{};
  event.size = sizeof event;
  event.type = PERF_TYPE_SOFTWARE;
  event.config = request.kind == FaultKind::kMinor ? PERF_COUNT_SW_PAGE_FAULTS_MIN
                                                   : PERF_COUNT_SW_PAGE_FAULTS_MAJ;
  event.sample_period = 1;
  event.sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_ADDR;
  event.watermark = 1;
  event.wakeup_watermark = FaultLog::kUsualRingBytes;  // nobody sleeps on it
  return static_cast<int>(
      syscall(SYS_perf_event_open, &event, request.pid, -1, -1, PERF_FLAG_FD_CLOEXEC));
}

[[noreturn]] void be_helper(int socket) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_DUMPABLE, 0);
  prctl(PR_SET_NAME, "abreast-faults");
  dup2(socket, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  for (Request request{}; recv(STDIN_FILENO, &request, sizeof request, 0) == sizeof request;) {
    const Descriptor event(open_here(request));
    Reply reply;
    if (const int fd = event.get(); fd >= 0) {
      cmsghdr* rights = CMSG_FIRSTHDR(&reply.message);
      rights->cmsg_len = CMSG_LEN(sizeof fd);
      rights->cmsg_level = SOL_SOCKET;
      rights->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
    } else {
      reply.error = errno;
      reply.message.msg_controllen = 0;
    }
    if (sendmsg(STDIN_FILENO, &reply.message, 0) < 0) break;
  }
  _exit(0);
}

}  // namespace

int open_fault_event(pid_t pid, FaultKind kind) {
  const Request request{pid, kind};
  if (to_helper < 0) return open_here(request);
  static std::mutex one_at_a_time;
  const std::lock_guard turn(one_at_a_time);
  Reply reply;
  reply.error = EPIPE;
  if (send(to_helper, &request, sizeof request, MSG_NOSIGNAL) < 0 ||
      TEMP_FAILURE_RETRY(recvmsg(to_helper, &reply.message, MSG_CMSG_CLOEXEC)) < 0) {
    return -1;
  }
  int fd = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&reply.message))
    std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
  errno = reply.error != 0 ? reply.error : EMFILE;
  return fd;
}

void start_fault_event_helper() {
  std::array<int, 2> ends{};
  or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "create a socket");
  const Descriptor helpers_end(ends[1]);
  if (or_throw(fork(), "start the helper that logs page faults") == 0) be_helper(ends[1]);
  to_helper = ends[0];
}

}  // namespace abreast::dirty
