// Opens what a guest is made from, while the host still has its privileges.
#pragma once

#include <string>

#include "base/descriptor.h"

namespace abreast::launch {

enum class ProgramKind { kDynamic, kStatic, kScript };  // the first is linked with libc.so

// These two throw Error unless `name` is, or is found in PATH as, an x86-64 program or a script.
ProgramKind kind_of_program(const std::string& name);
// For all but a dynamic one it gives a starter: see starter.h.
Descriptor open_program(const std::string& name);

// Throws Error unless `path` is the guest runtime. The loader only warns about a library that it
// can't preload, and would run the server on the kernel's sockets.
Descriptor open_runtime(const std::string& path);

}  // namespace abreast::launch
