// A child under ptrace, from one of its system calls to the next. For the thread that made it.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <optional>
#include <string>

#include "base/bytes.h"

namespace abreast::launch {

// Whatever fails throws Error, as all does once the child is dead. It is never reaped here.
class Tracee {
 public:
  using Registers = user_regs_struct;

  // Throws Error if it may not be traced, or is already. Unless let go, it dies with this thread.
  static Tracee seize(pid_t pid);

  // Each runs the child up to that point, and gives its registers, or nothing if it has ended.
  std::optional<Registers> run_to_exec() const;
  std::optional<Registers> run_to_call() const;
  // At a call: makes the one that `changed` describes instead, and gives its result, unless
  // `result` is given. The child finds its other registers as they were.
  long finish_call(const Registers& changed, std::optional<long> result = {}) const;
  void let_go() const;

  uint64_t read_word(uint64_t address) const;
  std::string read_text(uint64_t address) const;
  // Even to memory that the child can only read.
  void write(uint64_t address, Bytes bytes) const;

 private:
  explicit Tracee(pid_t pid) : pid_(pid) {}

  std::optional<Registers> run_to(int request, int stop) const;
  Registers registers() const;

  pid_t pid_;
};

}  // namespace abreast::launch
