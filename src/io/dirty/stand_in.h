// A child on which to try the ways of writing to another process's memory. It is this program,
// stopped before its first instruction, so it has no secrets and does nothing.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/descriptor.h"

namespace abreast::dirty {

// For the thread that made it. Whatever fails throws Error.
class StandIn {
 public:
  StandIn();
  ~StandIn() { end(); }
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;

  void read_pagemap() const;
  void write_by_file() const;
  void write_by_call() const;
  void write_by_ptrace() const;
  // Linux goes on knowing its address space for as long as this object lasts.
  void end();

 private:
  void meet();

  pid_t pid_ = 0;
  uint64_t stack_address_ = 0;
  Descriptor pagemap_;
  Descriptor memory_;
};

}  // namespace abreast::dirty
