#include "io/launch/tracee.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/error.h"

namespace abreast::launch {
namespace {

constexpr int kCallStop = SIGTRAP | 0x80;
constexpr int kExecStop = SIGTRAP | PTRACE_EVENT_EXEC << 8;
constexpr const char* kAction = "follow the guest's loader";

template <typename Data>
long trace(int request, pid_t pid, uint64_t address, Data data) {
  return syscall(SYS_ptrace, request, pid, address, data);
}

}  // namespace

Tracee Tracee::seize(pid_t pid) {
  const long options = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL;
  or_throw(trace(PTRACE_SEIZE, pid, 0, options), kAction);
  return Tracee(pid);
}

// A request of 0 means that it is running already.
std::optional<Tracee::Registers> Tracee::run_to(int request, int stop) const {
  for (long signal = 0;;) {
    if (request != 0) trace(request, pid_, 0, signal);
    siginfo_t news{};
    or_throw(TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &news, WEXITED | WSTOPPED | WNOWAIT)), kAction);
    if (news.si_code != CLD_TRAPPED && news.si_code != CLD_STOPPED) return std::nullopt;
    if (news.si_status == stop) return registers();
    // A signal is passed on. If that is SIGSTOP, the child stops once it has been let go.
    signal = news.si_status < NSIG ? news.si_status : 0;
    if (request == 0) request = PTRACE_CONT;
  }
}

std::optional<Tracee::Registers> Tracee::run_to_exec() const {
  return run_to(0, kExecStop) ? run_to_call() : std::nullopt;  // which is the exec's return
}

std::optional<Tracee::Registers> Tracee::run_to_call() const {
  return run_to(PTRACE_SYSCALL, kCallStop);
}

long Tracee::finish_call(const Registers& changed, std::optional<long> result) const {
  Registers own = registers();
  or_throw(trace(PTRACE_SETREGS, pid_, 0, &changed), kAction);
  const std::optional<Registers> after = run_to_call();
  if (!after) throw Error("The guest ended while its libraries were being loaded.");
  own.fs_base = after->fs_base;  // which the call may have set
  own.rax = result.value_or(after->rax);
  or_throw(trace(PTRACE_SETREGS, pid_, 0, &own), kAction);
  return static_cast<long>(own.rax);
}

void Tracee::let_go() const { or_throw(trace(PTRACE_DETACH, pid_, 0, 0L), kAction); }

Tracee::Registers Tracee::registers() const {
  Registers registers{};
  or_throw(trace(PTRACE_GETREGS, pid_, 0, &registers), kAction);
  return registers;
}

uint64_t Tracee::read_word(uint64_t address) const {
  uint64_t word = 0;
  or_throw(trace(PTRACE_PEEKDATA, pid_, address, &word), kAction);
  return word;
}

// Here and below, each word is aligned, so none reaches into a page that isn't there.
std::string Tracee::read_text(uint64_t address) const {
  std::string text;
  for (uint64_t word = 0; text.size() < PATH_MAX; ++address) {
    const uint64_t place = address % sizeof word;
    if (text.empty() || place == 0) word = read_word(address - place);
    if (bytes_of(word)[place] == 0) break;
    text.push_back(static_cast<char>(bytes_of(word)[place]));
  }
  return text;
}

void Tracee::write(uint64_t address, Bytes bytes) const {
  while (!bytes.empty()) {
    const uint64_t place = address % sizeof(uint64_t);
    const size_t count = std::min(sizeof(uint64_t) - place, bytes.size());
    uint64_t word = read_word(address - place);
    std::memcpy(reinterpret_cast<uint8_t*>(&word) + place, bytes.data(), count);
    or_throw(trace(PTRACE_POKEDATA, pid_, address - place, word), kAction);
    address += count;
    bytes = bytes.subspan(count);
  }
}

}  // namespace abreast::launch
