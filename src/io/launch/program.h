// Opens what a guest is made from, while the host still has its privileges.
#pragma once

#include <string>

#include "base/descriptor.h"

namespace abreast::launch {

// Throws Error unless `name` is, or is found in PATH as, a dynamically linked x86-64 program.
// One in Go also needs libc.
Descriptor open_program(const std::string& name);

// Throws Error unless `path` is the guest runtime. The loader only warns about a library that it
// can't preload, and would run the server on the kernel's sockets.
Descriptor open_runtime(const std::string& path);

}  // namespace abreast::launch
