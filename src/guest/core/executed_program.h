// What an address space keeps of the program that execve has put there: see calls/exec/execve.h.
// All of it is empty while the process runs the guest's first program, and a fork just copies it.
#pragma once

#include <sys/types.h>

#include "base/bytes.h"

namespace abreast::guest {

struct Libc;

struct ExecutedProgram {
  bool exists() const { return !arguments.empty(); }
  size_t low_bytes() const { return low_end - low_begin; }

  const Libc* libc = nullptr;  // see calls/routes.h. A static program has none
  uintptr_t stack_begin = 0;   // the lowest address of its first stack
  // On that stack, for /proc/self.
  Bytes arguments;
  Bytes environment;
  Bytes auxiliary_vector;
  ino_t file_number = 0;  // if its file is in the image
  // What it has of the low window.
  uintptr_t low_begin = 0;
  uintptr_t low_end = 0;
  bool is_starting = false;  // until it has set local storage, only its libc or loader runs
};

}  // namespace abreast::guest
