#include "io/dirty/fault_events.h"

#include <fcntl.h>
#include <linux/bpf.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/error.h"
#include "io/dirty/fault_log.h"

namespace abreast::dirty {
namespace {

struct Request {
  enum class Job : uint32_t { kOpenFaults, kOpenTrace, kFindProgram };
  int target;
  Job job;
  uint32_t kind;  // a FaultKind or a Trace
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

int open_event(perf_event_attr event, pid_t pid, int processor) {
  event.size = sizeof event;
  event.sample_period = 1;
  event.watermark = 1;
  event.wakeup_watermark = FaultLog::kUsualRingBytes;  // nobody sleeps on it
  return static_cast<int>(
      syscall(SYS_perf_event_open, &event, pid, processor, -1, PERF_FLAG_FD_CLOEXEC));
}

// The event that counts all faults comes before the kernel deals with one. A page protected on
// hearing of that could be unprotected again by the very same fault, and never be heard of.
int open_faults(pid_t pid, FaultKind kind) {
  perf_event_attr event{};
  event.type = PERF_TYPE_SOFTWARE;
  event.config =
      kind == FaultKind::kMinor ? PERF_COUNT_SW_PAGE_FAULTS_MIN : PERF_COUNT_SW_PAGE_FAULTS_MAJ;
  event.sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_ADDR;
  return open_event(event, pid, -1);
}

// systemd mounts tracefs. Without that, a mount that is attached nowhere serves for the moment.
Descriptor open_tracefs() {
  Descriptor folder(open("/sys/kernel/tracing/events/..", O_PATH | O_CLOEXEC));
  if (folder || errno != ENOENT) return folder;
  const Descriptor system(fsopen("tracefs", FSOPEN_CLOEXEC));
  if (!system || fsconfig(system.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return {};
  return Descriptor(fsmount(system.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
}

// Or 0, with errno set.
uint64_t read_tracepoint_id(const char* path) {
  const Descriptor root = open_tracefs();
  const Descriptor file(root ? openat(root.get(), path, O_RDONLY | O_CLOEXEC) : -1);
  std::array<char, 16> text{};
  if (!file || read(file.get(), text.data(), text.size() - 1) < 0) return 0;
  return std::strtoul(text.data(), nullptr, 10);
}

int open_trace(Trace trace, int target) {
  // To end a mount takes Linux a while, so each is read only once.
  static std::array<std::atomic<uint64_t>, 2> ids;
  const bool is_hotplug = trace == Trace::kChanges;
  std::atomic<uint64_t>& id = ids[is_hotplug ? 1 : 0];
  const char* path =
      is_hotplug ? "events/cpuhp/cpuhp_exit/id" : "events/mmap_lock/mmap_lock_acquire_returned/id";
  if (id == 0) id = read_tracepoint_id(path);
  if (id == 0) return -1;
  perf_event_attr event{};
  event.type = PERF_TYPE_TRACEPOINT;
  event.config = id;
  event.disabled = 1;
  event.bpf_event = is_hotplug ? 1 : 0;
  if (trace != Trace::kLocksOfThread) return open_event(event, -1, target);
  event.sample_type = PERF_SAMPLE_RAW;
  return open_event(event, target, -1);
}

// Linux refuses any stray byte, and braces clear only a union's first member.
bpf_attr no_arguments() {
  bpf_attr arguments;
  std::memset(&arguments, 0, sizeof arguments);
  return arguments;
}

int call_bpf(bpf_cmd command, bpf_attr& arguments) {
  return static_cast<int>(syscall(SYS_bpf, command, &arguments, sizeof arguments));
}

// An errno: EEXIST if there is one, and ENOENT if there is none.
int find_tracepoint_program() {
  bpf_attr next = no_arguments();
  for (; call_bpf(BPF_PROG_GET_NEXT_ID, next) == 0; next.start_id = next.next_id) {
    bpf_attr named = no_arguments();
    named.prog_id = next.next_id;
    const Descriptor program(call_bpf(BPF_PROG_GET_FD_BY_ID, named));
    if (!program && errno == ENOENT) continue;  // it has just gone
    bpf_prog_info facts{};
    bpf_attr asked = no_arguments();
    asked.info = {static_cast<uint32_t>(program.get()), sizeof facts,
                  reinterpret_cast<uintptr_t>(&facts)};
    if (!program || call_bpf(BPF_OBJ_GET_INFO_BY_FD, asked) != 0) return errno;
    if (facts.type == BPF_PROG_TYPE_TRACEPOINT) return EEXIST;
  }
  return errno;
}

int open_here(Request request) {
  if (request.job == Request::Job::kOpenFaults)
    return open_faults(request.target, static_cast<FaultKind>(request.kind));
  if (request.job == Request::Job::kOpenTrace)
    return open_trace(static_cast<Trace>(request.kind), request.target);
  errno = find_tracepoint_program();
  return -1;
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

int open_anywhere(Request request) {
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

}  // namespace

int open_fault_event(pid_t pid, FaultKind kind) {
  return open_anywhere({pid, Request::Job::kOpenFaults, static_cast<uint32_t>(kind)});
}

int open_trace_event(Trace trace, int thread_or_processor) {
  return open_anywhere(
      {thread_or_processor, Request::Job::kOpenTrace, static_cast<uint32_t>(trace)});
}

bool has_tracepoint_program() {
  const int result = open_anywhere({0, Request::Job::kFindProgram, 0});
  if (errno != EEXIST && errno != ENOENT)
    or_throw(result, "list Linux's BPF programs, which needs CAP_SYS_ADMIN and the call bpf()");
  return errno == EEXIST;
}

void start_fault_event_helper() {
  std::array<int, 2> ends{};
  or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "create a socket");
  const Descriptor helpers_end(ends[1]);
  if (or_throw(fork(), "start the helper that logs page faults") == 0) be_helper(ends[1]);
  to_helper = ends[0];
}

}  // namespace abreast::dirty
