#include "io/launch/spawn.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/close_range.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "guest/manager.h"
#include "io/launch/dumpable.h"
#include "io/launch/loading.h"
#include "io/launch/program.h"
#include "io/launch/user.h"

namespace abreast::launch {
namespace {

constexpr int kProgramFd = guest::kHandOverFd + 1;
constexpr int kFirstSpareFd = kProgramFd + 1;

// All that the child needs, made beforehand because it may not allocate.
struct Plan {
  std::array<int, kFirstSpareFd> descriptors;  // what each number in the guest refers to
  uid_t user;
  gid_t group;
  pid_t parent;
  const char* folder;
  const char* runtime_path;
  char* const* arguments;
  char* const* environment;
  int failure_fd;
  std::span<const int> inherited;  // under their own numbers, for the loader
  int tracer_fd;                   // see follow_child()
};

struct Failure {
  const char* action;
  int error;
};

// Adds `value` to a variable that holds a list, ahead of what the operator gave.
void prepend(std::vector<std::string>& environment, const std::string& name,
             const std::string& value) {
  for (std::string& entry : environment) {
    if (!entry.starts_with(name + "=")) continue;
    entry.insert(name.size() + 1, value + ":");
    return;
  }
  environment.push_back(name + "=" + value);
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// A program is dumpable from its exec until it says otherwise, and meanwhile any process of its
// user could open its memory or its image, and keep them. But Linux denies that to a process which
// lacks one of the program's capabilities. So the guest starts with one, if the host has it to
// give, and the runtime drops it once the guest is not dumpable, before any code of the server's
// has run.
long keep_only_shielding_capability() {
  constexpr int kShield = CAP_KILL;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) < 0) return -1;
  const uint32_t kept = sets[0].permitted & CAP_TO_MASK(kShield);
  sets = {{{.effective = 0, .permitted = kept, .inheritable = kept}}};
  if (syscall(SYS_capset, &header, sets.data()) < 0) return -1;
  return kept == 0 ? 0 : prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, kShield, 0, 0);
}

// Runs in the parent's memory until it executes the program. It changes its identity by raw system
// calls, since libc's wrappers would change the parent's threads too.
[[noreturn]] __attribute__((noinline)) void become_guest(Plan plan) {
  auto check = [&](long result, const char* action) {
    if (result >= 0) return static_cast<int>(result);
    Failure failure{action, errno};
    syscall(SYS_write, plan.failure_fd, &failure, sizeof failure);
    _exit(1);
  };
  auto move_clear = [&](int& fd) {
    fd = check(fcntl(fd, F_DUPFD_CLOEXEC, kFirstSpareFd), "copy a descriptor for the guest");
  };
  auto pid = static_cast<pid_t>(syscall(SYS_getpid));
  check(syscall(SYS_write, plan.tracer_fd, &pid, sizeof pid), "have the guest's loader followed");
  check(syscall(SYS_read, plan.tracer_fd, &pid, sizeof pid), "have the guest's loader followed");
  move_clear(plan.failure_fd);
  for (int& fd : plan.descriptors) move_clear(fd);
  for (int fd = 0; fd < kFirstSpareFd; ++fd) {
    check(dup2(plan.descriptors[fd], fd), "give the guest its descriptors");
  }
  check(syscall(SYS_close_range, kProgramFd, ~0U, CLOSE_RANGE_CLOEXEC),
        "keep descriptors from the guest (Linux 5.11 or later is needed)");
  for (int fd : plan.inherited) check(fcntl(fd, F_SETFD, 0), "give the guest its files");

  rlimit stack{guest::kStackBytes, guest::kStackBytes};
  rlimit no_core{0, 0};
  check(setrlimit(RLIMIT_STACK, &stack), "set the guest's stack limit");
  check(setrlimit(RLIMIT_CORE, &no_core), "forbid the guest's core dumps");
  check(personality(ADDR_NO_RANDOMIZE), "turn off the guest's address randomization");
  setsid();  // a terminal's Ctrl-C is for the host
  umask(077);
  if (*plan.folder != 0) check(chdir(plan.folder), "enter the guest's folder");

  if (plan.user != geteuid()) {
    const char* action = "run the guest as its user (that needs CAP_SETUID and CAP_SETGID)";
    check(prctl(PR_SET_KEEPCAPS, 1), action);
    check(syscall(SYS_setgroups, 0, nullptr), action);
    check(syscall(SYS_setresgid, plan.group, plan.group, plan.group), action);
    check(syscall(SYS_setresuid, plan.user, plan.user, plan.user), action);
  }
  check(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0), "drop the guest's capabilities");
  if (plan.user != 0) check(keep_only_shielding_capability(), "shield the guest from its user");
  check(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "deny the guest new privileges");
  // After the change of user, which would undo it.
  check(prctl(PR_SET_PDEATHSIG, SIGKILL), "tie the guest's life to ours");
  if (getppid() != plan.parent) _exit(1);
  check(access(plan.runtime_path, R_OK), "read the guest runtime as the guest's user");

  std::array<uint64_t, 4> default_action{};
  for (int signal = 1; signal < NSIG; ++signal) {
    syscall(SYS_rt_sigaction, signal, default_action.data(), nullptr, sizeof(uint64_t));
  }
  uint64_t all_signals = UINT64_MAX;  // until the runtime is ready to drop stray ones
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof all_signals);
  check(syscall(SYS_execveat, kProgramFd, "", plan.arguments, plan.environment, AT_EMPTY_PATH),
        "execute the guest's program as the guest's user");
  _exit(1);
}

// fork() would stall the host while it copied the page tables for gigabytes.
pid_t start_child(const Plan& plan) {
  const DumpableGuard guard;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pid_t pid = vfork();
  if (pid == 0) become_guest(plan);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return or_throw(pid, "start the guest");
}

// On a thread of its own, since vfork() holds the parent's until the exec. The child first says
// who it is, and waits until `socket` is shut.
//
// No guest runs whose files aren't known. No second machine could be given those, and the state
// would be of no use once this machine was gone.
GuestFiles follow_child(Loading& loading, const Descriptor& socket) {
  pid_t pid = 0;
  if (TEMP_FAILURE_RETRY(read(socket.get(), &pid, sizeof pid)) != sizeof pid) return {};
  try {
    const Tracee child = Tracee::seize(pid);
    shutdown(socket.get(), SHUT_WR);
    return loading.follow(child, pid);
  } catch (const Error& error) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    throw Error(std::string(error.what()) +
                " Abreast needs ptrace to learn the server's program and libraries: give it "
                "CAP_SYS_PTRACE, keep kernel.yama.ptrace_scope below 3, let no seccomp filter "
                "refuse ptrace, and run it under no tracer that follows children.");
  }
}

}  // namespace

Descriptor copy_for_guest(int fd) {
  return Descriptor(
      or_throw(fcntl(fd, F_DUPFD_CLOEXEC, kFirstSpareFd), "copy a descriptor for the guest"));
}

Spawned spawn(const GuestProcess::Options& options, const ProcessorMask& processor,
              const SharedDescriptors& shared, const std::string& folder) {
  if (options.command.empty()) throw Error("The guest's command is empty.");
  // With copies, the disk need have neither the program nor the runtime.
  const bool is_of_copies = !options.copies.empty();
  Loading loading =
      is_of_copies ? Loading(options.copies) : Loading(open_program(options.command.front()));
  Descriptor no_input(or_throw(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
  Descriptor runtime = is_of_copies ? Descriptor() : open_runtime(options.runtime);
  User user = find_user(options.user);

  std::string runtime_path = "/proc/self/fd/" + std::to_string(guest::kRuntimeFd);
  std::vector<std::string> arguments = options.command;
  std::vector<std::string> environment = options.environment;
  prepend(environment, "LD_PRELOAD", runtime_path);
  // With rseq the kernel would write this machine's processor number into the image.
  prepend(environment, "GLIBC_TUNABLES", "glibc.pthread.rseq=0");
  prepend(environment, "GLIBC_TUNABLES", "glibc.cpu.hwcaps=" + processor.glibc_hwcaps());
  environment.push_back("NOTIFY_SOCKET=" + std::string(guest::kNotifySocket));
  environment.push_back("FDSTORE=" + std::to_string(guest::kMaxStoredDescriptors));
  for (std::string_view spare : guest::kSpareVariables) environment.emplace_back(spare);
  environment.push_back("OPENSSL_ia32cap=" + processor.openssl_capabilities());

  std::array<int, 2> ends{};
  or_throw(pipe2(ends.data(), O_CLOEXEC), "create a pipe");
  Descriptor failures(ends[0]);
  Descriptor failure_writer(ends[1]);
  or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "create a socket");
  const Descriptor to_child(ends[0]);
  std::future<GuestFiles> files;  // it waits for its thread, which `to_tracer` must end first
  Descriptor to_tracer(ends[1]);
  std::vector<int> inherited = loading.inherited_fds();
  for (const int fd : {shared.adopted_image, shared.added_volumes}) {
    if (fd >= 0) inherited.push_back(fd);
  }
  const int program_fd = loading.program_fd();
  files = std::async(std::launch::async, [&] { return follow_child(loading, to_child); });
  pid_t pid = start_child(
      {.descriptors = {shared.volumes >= 0 ? shared.volumes : no_input.get(), options.log_fd,
                       options.log_fd, shared.control, shared.image, shared.wake,
                       (runtime ? runtime : no_input).get(), shared.hand_over, program_fd},
       .user = user.id,
       .group = user.group,
       .parent = getpid(),
       .folder = folder.c_str(),
       .runtime_path = runtime_path.c_str(),
       .arguments = pointers_to(arguments).data(),
       .environment = pointers_to(environment).data(),
       .failure_fd = failure_writer.get(),
       .inherited = inherited,
       .tracer_fd = to_tracer.get()});
  to_tracer = Descriptor();
  failure_writer = Descriptor();
  Failure failure{};
  if (TEMP_FAILURE_RETRY(read(failures.get(), &failure, sizeof failure)) != sizeof failure) {
    return {pid, files.get()};
  }
  files.wait();
  waitpid(pid, nullptr, 0);
  errno = failure.error;
  return {or_throw(-1, failure.action)};
}

}  // namespace abreast::launch
